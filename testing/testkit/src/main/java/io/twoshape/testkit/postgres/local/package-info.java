/** The servers, the route and the delayed link of a run on PostgreSQL on one machine. */
@NullMarked
package io.twoshape.testkit.postgres.local;

import org.jspecify.annotations.NullMarked;
