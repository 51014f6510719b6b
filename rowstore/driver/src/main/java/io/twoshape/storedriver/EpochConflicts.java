package io.twoshape.storedriver;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.store.control.ControlMessage.Report;
import io.twoshape.store.control.EpochIdentity;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Finds the nodes whose shards have an epoch that this control log has not committed. */
final class EpochConflicts {
  private final Map<Integer, Long> epochNumbersByNodeId = new TreeMap<>();
  private final Set<EpochIdentity> expected = new HashSet<>();
  private EpochIdentity committed = EpochIdentity.of(Epoch.INITIAL);
  private Site primarySite = Epoch.INITIAL.primarySite();
  private boolean logConfirmed;

  void setEpoch(Epoch epoch) {
    primarySite = epoch.primarySite();
    committed = EpochIdentity.of(epoch);
    expected.removeIf(identity -> identity.number() <= epoch.number());
  }

  /** Permits a later epoch, which the decider of a delegated seal may publish. */
  void expectEpoch(Epoch epoch) {
    expected.add(EpochIdentity.of(epoch));
  }

  /**
   * Returns {@code report}, without its shards if they would acknowledge an epoch that they lack.
   */
  Report filterReport(int nodeId, Report report) {
    EpochIdentity reported = report.shardEpoch();
    if (reported.number() < committed.number()
        || reported.equals(committed)
        || expected.contains(reported)) {
      epochNumbersByNodeId.remove(nodeId);
      logConfirmed |=
          report.shards().stream().anyMatch(shard -> shard.status().site() == primarySite);
      return report;
    }
    epochNumbersByNodeId.put(nodeId, reported.number());
    return reported.number() > committed.number()
        ? report
        : new Report(
            report.orderTerm(),
            report.orderSequence(),
            report.refreshId(),
            report.epoch(),
            reported,
            report.sequence(),
            List.of(),
            report.heartbeat());
  }

  /** Every primary shard has each finished step, so one report shows that the log lacks none. */
  boolean isLogConfirmed() {
    return logConfirmed;
  }

  Optional<String> findConflict(IntPredicate isLive) {
    return epochNumbersByNodeId.entrySet().stream()
        .filter(entry -> isLive.test(entry.getKey()))
        .findFirst()
        .map(
            entry ->
                "a shard of node %d has an epoch %d that the control log lacks; start the control nodes on their newest disks, or %srestore every node from the same backup"
                    .formatted(
                        entry.getKey(),
                        entry.getValue(),
                        entry.getValue() > committed.number()
                            ? "stop the standby site and adopt the epoch with 'cluster recover-control', or "
                            : ""));
  }
}
