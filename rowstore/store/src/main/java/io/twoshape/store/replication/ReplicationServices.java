package io.twoshape.store.replication;

import io.twoshape.core.driver.DiskStatus;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.raft.FileTransfer;
import io.twoshape.store.pacing.CopyRateLimiter;
import io.twoshape.store.pacing.LatencyGovernor;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * What the streams of one node share.
 *
 * @param copyPermits limits outbound site copies: few at a time finish sooner, so each retains
 *     fewer changes
 */
public record ReplicationServices(
    StreamChannel channel,
    SendWindow.Budget windowBudget,
    Semaphore copyPermits,
    CopyRateLimiter copyRate,
    LatencyGovernor governor,
    FileTransfer fileTransfer,
    Supplier<WorkOrder> workOrders,
    Supplier<DiskStatus> diskStatus) {}
