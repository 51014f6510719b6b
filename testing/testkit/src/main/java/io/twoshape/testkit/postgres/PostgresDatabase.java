package io.twoshape.testkit.postgres;

import com.google.common.io.Resources;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.plan.Plan;
import io.twoshape.postgres.PostgresProvider;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.term.Shard;
import io.twoshape.server.ClusterException;
import io.twoshape.server.Deadline;
import io.twoshape.server.disk.UncheckedIo;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.operator.OperatorClient;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.database.BenchDatabase;
import io.twoshape.testkit.database.BenchDatabase.TableShape;
import io.twoshape.testkit.database.MigrationScript;
import io.twoshape.testkit.scenario.Action;
import io.twoshape.testkit.scenario.Fault;
import io.twoshape.testkit.scenario.Scenario;
import io.twoshape.testkit.scenario.ScenarioStep;
import io.twoshape.testkit.task.TaskGroup;
import io.twoshape.testkit.workload.WorkloadConnector;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Running PostgreSQL servers, which {@code cluster} steers and clients reach through a route. */
public class PostgresDatabase implements BenchDatabase {
  private static final int CONCURRENT_SHARD_COUNT = 16;
  private static final Duration ROUTE_TIMEOUT = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final Route route;
  private final Logins logins;
  private final Path planFile;
  private final List<Shard> shards;

  public PostgresDatabase(LocalCluster cluster, Route route, Logins logins, Path planFile) {
    this.cluster = cluster;
    this.route = route;
    this.logins = logins;
    this.planFile = planFile;
    shards = PostgresProvider.listShards(cluster.getDirectory().getConfig());
  }

  @Override
  public LocalCluster getCluster() {
    return cluster;
  }

  @Override
  public String readSchemaText() {
    return readResource("history-schema.yaml");
  }

  @Override
  public WorkloadConnector prepareRun(Scenario scenario) {
    requireRunnable(scenario);
    OperatorClient operator = new OperatorClient(cluster.getDirectory());
    Status status = operator.getStatus();
    if (status.phase() != Phase.BASELINE || status.primarySite() != Site.A) {
      throw new ClusterException(
          "a scenario needs phase baseline and primary site a; the cluster is in phase %s at site %s"
              .formatted(status.phase(), status.primarySite()));
    }
    Set<String> serverNamesOfSiteB = readServerNames(Site.B);
    if (!Collections.disjoint(readServerNames(Site.A), serverNamesOfSiteB)) {
      throw new ClusterException(
          "a server of site a has the cluster_name of a server of site b; replies name their site by that setting");
    }
    runOnSiteA(readResource("tables.sql"));
    awaitRoute();
    ClientContext context =
        new ClientContext(
            scenario, shards, operator, route, logins, serverNamesOfSiteB, Plan.load(planFile));
    return (loop, _, site, timeout, onFailure) -> {
      PostgresWorkloadClient client = new PostgresWorkloadClient(context, loop, timeout, onFailure);
      if (site != null) {
        client.openSessions();
      }
      return client;
    };
  }

  @Override
  public List<TableShape> listReadableShapes(Epoch epoch) {
    Phase phase = findScript().map(MigrationScript::getPhase).orElse(epoch.phase());
    List<TableShape> shapes = new ArrayList<>();
    if (phase != Phase.CONTRACT) {
      shapes.add(new TableShape(ShipmentGenerator.TABLE, ShipmentGenerator.OLD_SHAPE));
    }
    // In expand, a row that is not converted yet cannot be read in the new shape.
    if (phase.compareTo(Phase.DUAL_SHAPE) >= 0) {
      shapes.add(new TableShape(ShipmentGenerator.TABLE, ShipmentGenerator.NEW_SHAPE));
    }
    shapes.add(new TableShape(ShipmentGenerator.EVENT_TABLE, ShipmentGenerator.OLD_SHAPE));
    return shapes;
  }

  @Override
  public int countServers() {
    return (int)
        shards.stream()
            .flatMap(shard -> shard.urls().values().stream())
            .map(DatabaseUrl::addresses)
            .distinct()
            .count();
  }

  /** Leaves the tables as an application that has run for long would have them. */
  @Override
  public void finishLoading() {
    runOnSiteA("VACUUM (FREEZE, ANALYZE) public.shipments");
  }

  /** Returns whether faults can reach the servers, the route and the link. */
  protected boolean controlsProcesses() {
    return false;
  }

  private void requireRunnable(Scenario scenario) {
    if (!shards.getFirst().listSites().contains(Site.B)) {
      throw new ClusterException("a scenario needs a cluster with databases at both sites");
    }
    boolean handwritten = Objects.requireNonNull(scenario.postgres()).handwritten();
    for (ScenarioStep step : scenario.steps()) {
      if (handwritten && !isPossibleByHand(step)) {
        throw new ClusterException(
            "the handwritten migration cannot run the step '%s'; it only advances, and has no faults"
                .formatted(step.name()));
      }
    }
    boolean needsControl =
        handwritten
            || scenario.steps().stream()
                .anyMatch(
                    step ->
                        step.action() instanceof Action.LaggedCutover
                            || step.action() instanceof Action.Stall
                            || step.faults().stream().anyMatch(PostgresDatabase::affectsDatabases));
    if (needsControl && !controlsProcesses()) {
      throw new ClusterException(
          "handwritten, lagged_switch, stall, and faults of a server, the route or the link, need servers that bench has started; omit --dir");
    }
  }

  private static boolean isPossibleByHand(ScenarioStep step) {
    return step.faults().isEmpty()
        && switch (step.action()) {
          case Action.Wait _,
              Action.Advance _,
              Action.ControlWindows _,
              Action.Audit _,
              Action.ClientAction _ ->
              true;
          default -> false;
        };
  }

  private static boolean affectsDatabases(Fault fault) {
    return !fault.kinds().stream().allMatch(Fault.Kind::needsTarget)
        || !fault.targets().stream().allMatch(Fault.Target::isControlNode);
  }

  private Set<String> readServerNames(Site site) {
    return shards.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_SHARD_COUNT,
                shard -> logins.runSql(shard.getUrl(site), "SHOW cluster_name")))
        .collect(Collectors.toUnmodifiableSet());
  }

  private void runOnSiteA(String sql) {
    TaskGroup.runForEach(
        IntStream.range(0, shards.size()).toArray(),
        CONCURRENT_SHARD_COUNT,
        shard -> logins.runSql(shards.get(shard).getUrl(Site.A), sql));
  }

  private void awaitRoute() {
    Deadline deadline = Deadline.after(ROUTE_TIMEOUT);
    for (int shard = 0; shard < shards.size(); ) {
      try {
        route
            .listUrls(shard, Logins.OLD_VERSION_ROLE)
            .forEach(url -> logins.runSql(url, "SELECT 1"));
        shard++;
      } catch (ClusterException e) {
        deadline.sleepOrFail(Duration.ofMillis(100), "the route fails: " + e.getMessage());
      }
    }
  }

  public static String readResource(String name) {
    return UncheckedIo.call(
        () ->
            Resources.toString(
                Resources.getResource(PostgresDatabase.class, name), StandardCharsets.UTF_8));
  }
}
