/** The site copy and the two streams. */
@NullMarked
package io.twoshape.postgres.replication;

import org.jspecify.annotations.NullMarked;
