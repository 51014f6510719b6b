package io.twoshape.postgres.controller;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseStatistics;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.ShardStatus.Replication;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.replication.CutoverMonitor;
import io.twoshape.postgres.replication.HeartbeatWriter;
import io.twoshape.postgres.replication.StreamSetup;
import io.twoshape.postgres.routing.RouteStatus;
import io.twoshape.postgres.term.Shard;
import io.twoshape.postgres.work.WorkReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What a controller knows about its shard at one time. Gates, statuses and metrics are functions of
 * these reports. An inspection is empty if it is missing or outdated.
 *
 * @param epoch the committed epoch, which the databases may still lack
 * @param standbyClosed whether this term has closed the standby of the running move, or failed to
 * @param writerBlockers the open write transactions that a seal could not end safely
 * @param lockBlockersByTableId why a table's lock is unavailable, with the remedy
 */
public record ShardReport(
    Shard shard,
    long term,
    Epoch epoch,
    Map<Site, SiteReport> sites,
    StreamSetup.StreamState stream,
    boolean standbyClosed,
    boolean standbyUnusable,
    WorkReport work,
    Optional<CutoverMonitor.Inspection> cutoverInspection,
    Optional<List<String>> writerBlockers,
    Optional<RouteStatus> route,
    Optional<DependencyInspector.Blockers> dependents,
    Optional<Map<Integer, String>> lockBlockersByTableId,
    List<String> problems) {
  /**
   * One database.
   *
   * @param installation empty unless the database has answered recently
   * @param sealRefusal why the database will never complete the current seal
   * @param silence the time since its last answer, or since the term began
   * @param lag that of the stream from this database
   */
  public record SiteReport(
      Optional<EpochInstaller.Report> installation,
      Optional<String> sealRefusal,
      Duration silence,
      HeartbeatWriter.Lag lag,
      DatabaseStatistics statistics) {}

  public Optional<EpochInstaller.Report> findInstallation(Site site) {
    return findSite(site).flatMap(SiteReport::installation);
  }

  /** Returns whether the status of {@code site} was taken after the request {@code refreshId}. */
  public boolean isRefreshed(Site site, long refreshId) {
    return findInstallation(site).filter(report -> report.refreshId() == refreshId).isPresent()
        && findSite(site).orElseThrow().lag().refreshId() == refreshId;
  }

  public boolean isAuditPending() {
    return findSite(epoch.primarySite()).filter(site -> site.lag().auditPending()).isPresent();
  }

  public Optional<ShardStatus> findStatus(Site site) {
    return findInstallation(site)
        .map(
            installation ->
                new ShardStatus(
                    site,
                    shard.index(),
                    0,
                    term,
                    isEpochPending() || isSealPending()
                        ? Math.min(installation.epoch(), epoch.number() - 1)
                        : installation.epoch(),
                    0,
                    describeReplication(site),
                    work.status()));
  }

  /** Returns whether {@code site} has been silent for {@code timeout}, or has an abandoned copy. */
  public boolean isLost(Site site, Duration timeout) {
    return findSite(site).map(report -> report.silence().compareTo(timeout) > 0).orElse(true)
        || (site != epoch.primarySite() && standbyUnusable);
  }

  /** A detached site has none. */
  public List<DatabaseStatistics> listStatistics() {
    return sites.values().stream()
        .map(SiteReport::statistics)
        .filter(statistics -> epoch.replicating() || statistics.site() == epoch.primarySite())
        .toList();
  }

  private Optional<SiteReport> findSite(Site site) {
    return Optional.ofNullable(sites.get(site));
  }

  /**
   * A move has started once applications cannot connect to its target. It has ended once no slot or
   * trigger is left.
   */
  private boolean isEpochPending() {
    return epoch.replicating()
        ? epoch.phase() == Phase.EXPAND && !standbyClosed
        : !epoch.tables().isEmpty() && stream.state() != Replication.State.OFF;
  }

  /** The source checks its catalog after its marker, so a drain counts only with its report. */
  private boolean isSealPending() {
    return epoch.sealed()
        && findInstallation(epoch.primarySite())
            .filter(source -> source.epoch() == epoch.number())
            .isEmpty();
  }

  private Replication describeReplication(Site site) {
    HeartbeatWriter.Lag lag = findSite(site).orElseThrow().lag();
    Replication.State state =
        site != epoch.primarySite()
            ? Replication.State.STANDBY
            : epoch.replicating() ? stream.state() : Replication.State.OFF;
    return new Replication(state, lag.millis(), lag.isPeerReachable(), stream.copiedBytes());
  }
}
