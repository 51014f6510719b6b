package io.twoshape.testkit.scenario;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.server.config.NodeSettings;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One benchmark: a cluster, a load, and the steps that run under that load.
 *
 * @param pauseLimit the longest write pause that the checker accepts
 * @param expectedFailures the codes with which requests may fail without failing the run
 * @param heapSampleInterval how often each node's live heap is read; 0 for never
 * @param stepTimeout how long one command or task of a step may take
 * @param postgres null for a run on the row store
 * @param decideAt where each cutover is decided; null for the default
 */
public record Scenario(
    String name,
    ClusterSize cluster,
    Link link,
    Rows rows,
    Clients clients,
    LoadProfile load,
    CutoverWindow cutoverWindow,
    Duration pauseLimit,
    List<ErrorCode> expectedFailures,
    Duration heapSampleInterval,
    Duration stepTimeout,
    @Nullable PostgresSetup postgres,
    @Nullable DecisionSite decideAt,
    List<ScenarioStep> steps) {

  /** The size of a new local cluster. */
  public record ClusterSize(
      int shardCount,
      int storeNodesPerSite,
      int controlNodesPerSite,
      int replicationFactor,
      NodeSettings settings) {}

  /**
   * The link between the sites.
   *
   * @param replicationMbitPerSecond the bandwidth of all replication streams together; 0 for no cap
   */
  public record Link(Duration roundTrip, double replicationMbitPerSecond) {}

  /**
   * The rows that are loaded first.
   *
   * @param addresses the content of the address file; empty for synthetic addresses
   */
  public record Rows(int count, int bytesMin, int bytesMax, List<String> addresses) {}

  /** The simulated app servers. */
  public record Clients(int count, double siteBShare, Duration timeout) {
    /** Spreads the clients of site B evenly over the indexes. */
    public Site getSite(int clientIndex) {
      return (int) ((clientIndex + 1) * siteBShare) > (int) (clientIndex * siteBShare)
          ? Site.B
          : Site.A;
    }

    /** Returns how many clients {@code share} stands for: at least one unless it is 0. */
    public int countShare(double share) {
      return share == 0 ? 0 : (int) Math.max(1, Math.round(share * count));
    }
  }

  /** The event that starts a cutover's window. */
  public enum WindowStart {
    PREFLIGHT,
    COMMAND
  }

  /** The time that counts toward a cutover's pause: until {@code afterActivation} of its epoch. */
  public record CutoverWindow(WindowStart start, Duration afterActivation) {
    static final CutoverWindow DEFAULT =
        new CutoverWindow(WindowStart.PREFLIGHT, Duration.ofMillis(500));
  }

  /** Multiplies the request rates and the row count. */
  public Scenario scale(double rateFactor, double rowFactor) {
    int rowCount = Math.clamp(Math.round(rows.count() * rowFactor), 1, ScenarioFile.ROW_COUNT_MAX);
    return new Scenario(
        name,
        cluster,
        link,
        new Rows(rowCount, rows.bytesMin(), rows.bytesMax(), rows.addresses()),
        clients,
        load.scaleRate(rateFactor),
        cutoverWindow,
        pauseLimit,
        expectedFailures,
        heapSampleInterval,
        stepTimeout,
        postgres,
        decideAt,
        steps);
  }

  /** A generator starts at this rate, because it learns of the first step only from the cluster. */
  public double getInitialRateFactor() {
    return !steps.isEmpty() && steps.getFirst().action() instanceof Action.SetRate rate
        ? rate.factor()
        : 1;
  }

  public boolean hasFault(Predicate<Fault.Kind> filter) {
    return steps.stream()
        .flatMap(step -> step.faults().stream())
        .flatMap(fault -> fault.kinds().stream())
        .anyMatch(filter);
  }
}
