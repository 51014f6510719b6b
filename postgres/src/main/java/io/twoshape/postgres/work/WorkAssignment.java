package io.twoshape.postgres.work;

import io.twoshape.postgres.term.Orders;

/**
 * Everything that a shard's {@link BulkJobs} learn from its controller.
 *
 * @param streaming whether the standby has its copy, and both streams exist
 * @param databaseVersion rises when either database has changed
 * @param comparisonRequestId rises with each inspection that has found an unverified table
 */
public record WorkAssignment(
    Orders orders, boolean streaming, long databaseVersion, long comparisonRequestId) {}
