/** The JDBC clients of a run on PostgreSQL. */
@NullMarked
package io.twoshape.testkit.postgres;

import org.jspecify.annotations.NullMarked;
