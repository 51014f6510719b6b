package io.twoshape.postgres.routing;

import io.twoshape.postgres.sql.DatabaseUrl;

/**
 * The state that one pool should have in every PgBouncer process.
 *
 * @param sinceNanos the {@link System#nanoTime} at which it was requested
 */
record PoolTarget(DatabaseUrl url, boolean paused, long sinceNanos) {}
