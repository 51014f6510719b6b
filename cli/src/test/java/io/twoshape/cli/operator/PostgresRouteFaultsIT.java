package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.io.Closer;
import io.twoshape.cli.support.PartitionProxy;
import io.twoshape.cli.support.PostgresCluster;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.postgres.RecordedWriters;
import io.twoshape.postgres.TestPooler;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.server.Posix;
import io.twoshape.server.operator.OperatorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Cutovers through two tiers under recorded writers, with one fault at one step of each. Every
 * PgBouncer has two routers.
 *
 * <p>By default, each pair of a component, a fault and a step occurs. TWOSHAPE_FAULTS is a regular
 * expression that selects from all combinations instead, and runs each in both directions.
 */
final class PostgresRouteFaultsIT {
  /** Longer than a seal waits for an acknowledgement, and than the drain timeout. */
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(1);

  private static final int ROUTER_COUNT = 2;

  private enum Component {
    FRONT_PGBOUNCER,
    FRONT_ROUTER,
    DATABASE_PGBOUNCER,
    DATABASE_ROUTER,
    CONTROL_LEADER;

    boolean isPgBouncer() {
      return this == FRONT_PGBOUNCER || this == DATABASE_PGBOUNCER;
    }
  }

  /** RESTART kills both routers of a PgBouncer. The others affect one process. */
  private enum Fault {
    KILL,
    FREEZE,
    CUT_OFF,
    RESTART
  }

  private record FaultCase(Fault fault, Component component, CutoverStep step) {
    @Override
    public String toString() {
      return fault + " " + component + " " + step;
    }
  }

  private interface Repair {
    void run() throws Exception;
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private final Closer closer = Closer.create();
  private final PartitionProxy proxy = new PartitionProxy();
  private final TestServer serverA = TestServer.create();
  private final TestServer serverB = TestServer.create();
  private final TestPooler front =
      new TestPooler(serverA, "server_check_delay = 3600\ndefault_pool_size = 4");
  private final TestPooler databaseSide = new TestPooler(serverB);
  private final int linkPort = proxy.addProxy(databaseSide.getConsoleUrl().port());
  private final String pooledUrl = "jdbc:postgresql://" + front.createUrl("shop", "app");
  private final ListMultimap<TestPooler, Process> routers = ArrayListMultimap.create();
  private PostgresCluster cluster;
  private OperatorClient operator;
  private RecordedWriters writers;
  private RecordedSqlWriters counters;
  private Site primary = Site.A;
  private int cutoverCount;

  PostgresRouteFaultsIT() throws Exception {}

  @BeforeEach
  void startMove() throws IOException {
    runSql(Site.A, "postgres", "admin", "CREATE DATABASE shop OWNER owner");
    runSql(Site.B, "postgres", "admin", "CREATE DATABASE shop OWNER owner");
    runSql(Site.B, "postgres", "admin", "CREATE DATABASE twoshape_priming");
    runSql(
        Site.A,
        "shop",
        "owner",
        "CREATE TABLE public.notes (id int PRIMARY KEY, note text); GRANT ALL ON public.notes TO app; "
            + RecordedSqlWriters.TABLES);
    cluster = new PostgresCluster(root);
    closer.register(cluster::close);
    cluster.startNodes(List.of(createProxiedUrl(Site.A)), List.of(createProxiedUrl(Site.B)), 0);
    operator = new OperatorClient(cluster.attachNodes().getDirectory());
    startRouters();
    cluster.runCommand(
        "migrate start "
            + Files.writeString(
                root.resolve("plan.yaml"), "{name: move, table: notes, from: v1, target_site: b}"));
    cluster.runCommand("migrate advance --to read-flip");
    for (Site site : Site.values()) {
      try (SqlSession session = connect(site)) {
        CutoverStep.createTriggers(session);
      }
    }
    writers = new RecordedWriters(front.createUrl("shop", "app"));
    closer.register(writers::close);
    // The last two find any moment at which both sites are writable.
    counters =
        new RecordedSqlWriters(
            List.of(pooledUrl, formatDirectUrl(Site.A), formatDirectUrl(Site.B)));
    closer.register(counters::close);
  }

  @AfterEach
  void stopProcesses() throws IOException {
    try (proxy;
        serverA;
        serverB;
        closer;
        front;
        databaseSide) {
      routers.values().forEach(Process::destroyForcibly);
    }
  }

  @Test
  @Timeout(value = 1, unit = TimeUnit.HOURS) // All combinations take about 20 minutes.
  void faultAtAnyStepLosesNoCommitAndGivesNoStaleRead() throws Exception {
    List<FaultCase> cases = listCases();
    assertThat(cases).isNotEmpty();
    for (FaultCase faultCase : cases) {
      runCase(faultCase);
    }
    assertSilentRoutersFailNoRequest();
    assertGateNamesSilentComponents();
    try (SqlSession session = getServer(primary).connect("shop", "app")) {
      writers.assertHistory(session);
      counters.assertHistory(session, cutoverCount);
    }
  }

  private static List<FaultCase> listCases() {
    String pattern = System.getenv("TWOSHAPE_FAULTS");
    List<FaultCase> cases = new ArrayList<>();
    List<CutoverStep> steps = List.of(CutoverStep.values());
    List<Component> components = List.of(Component.values());
    List<Fault> faults = List.of(Fault.values());
    for (CutoverStep step : steps) {
      for (Component component : components) {
        // A Latin square, in which the first fault fills the fifth position.
        int index = (steps.indexOf(step) + components.indexOf(component)) % steps.size();
        for (Fault fault : faults) {
          FaultCase faultCase = new FaultCase(fault, component, step);
          if (pattern == null && fault == faults.get(index % faults.size())) {
            cases.add(faultCase);
          } else if (pattern != null && faultCase.toString().matches(pattern)) {
            cases.addAll(List.of(faultCase, faultCase));
          }
        }
      }
    }
    return cases;
  }

  private void runCase(FaultCase faultCase) throws Exception {
    awaitRouterSessions();
    int errorCount = writers.listErrors().size();
    long startNanos = System.nanoTime();
    String description = faultCase + " to site " + primary.getOther();
    CutoverStep step = faultCase.step();
    Future<?> command;
    Repair repair;
    try (SqlSession holder = connect(step.isAtSource() ? primary : primary.getOther())) {
      step.holdStep(holder);
      command = startCutover();
      waitUntil(description, () -> command.isDone() || step.isReached(holder));
      assertThat(command).as(description).isNotDone();
      repair = injectFault(faultCase.fault(), faultCase.component());
      step.releaseStep(holder);
    }
    try {
      if (faultCase.fault() != Fault.RESTART && faultCase.component().isPgBouncer()) {
        Thread.sleep(OUTAGE_DURATION);
      } else if (faultCase.fault() != Fault.RESTART) {
        // The other router, or the next leader, must finish the cutover.
        awaitWrites(description, primary.getOther());
      }
    } finally {
      repair.run();
    }
    finishCutover(description, command);
    System.out.printf(
        "%s: writes paused for %d ms; the case took %d ms%n",
        description,
        counters.measurePause(pooledUrl, startNanos).toMillis(),
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    if (!faultCase.component().isPgBouncer()) {
      assertThat(writers.listErrors().stream().skip(errorCount)).as(description).isEmpty();
    }
  }

  private Repair injectFault(Fault fault, Component component) {
    TestPooler pooler =
        component == Component.FRONT_PGBOUNCER || component == Component.FRONT_ROUTER
            ? front
            : databaseSide;
    int leaderId = operator.getLeaderId();
    ProcessHandle process =
        switch (component) {
          case FRONT_PGBOUNCER, DATABASE_PGBOUNCER -> pooler.getProcess();
          case FRONT_ROUTER, DATABASE_ROUTER -> routers.get(pooler).getFirst().toHandle();
          case CONTROL_LEADER -> cluster.attachNodes().nodes().findProcess(leaderId).orElseThrow();
        };
    if (fault == Fault.FREEZE) {
      Posix.sendSignal(process, Posix.SIGSTOP);
      return () -> Posix.sendSignal(process, Posix.SIGCONT);
    } else if (fault == Fault.CUT_OFF) {
      proxy.cutOffProcess(process, component.isPgBouncer() ? pooler.getConsoleUrl().port() : 0);
      return proxy::healPartition;
    }
    process.destroyForcibly();
    if (component.isPgBouncer()) {
      return pooler::restart;
    } else if (component == Component.CONTROL_LEADER) {
      return () -> {
        cluster.attachNodes().nodes().killNode(leaderId);
        cluster.runCommand("node start --id " + leaderId);
      };
    }
    List<Process> victims = routers.get(pooler).subList(0, fault == Fault.KILL ? 1 : ROUTER_COUNT);
    victims.forEach(Process::destroyForcibly);
    victims.clear();
    return this::startRouters;
  }

  private void assertSilentRoutersFailNoRequest() throws Exception {
    awaitRouterSessions();
    int errorCount = writers.listErrors().size();
    List<ProcessHandle> frontRouters = routers.get(front).stream().map(Process::toHandle).toList();
    Posix.sendSignal(frontRouters.getFirst(), Posix.SIGSTOP);
    finishCutover("a router that is frozen before the gates", startCutover());

    Future<?> command;
    try (SqlSession holder = connect(primary)) {
      CutoverStep.PREPARED.holdStep(holder);
      command = startCutover();
      waitUntil("the seal", () -> CutoverStep.PREPARED.isReached(holder));
      Posix.sendSignal(frontRouters.getLast(), Posix.SIGSTOP);
      CutoverStep.PREPARED.releaseStep(holder);
    }
    Thread.sleep(OUTAGE_DURATION);
    frontRouters.forEach(router -> Posix.sendSignal(router, Posix.SIGCONT));
    finishCutover("the last router, frozen inside the seal", command);

    routers.removeAll(front).forEach(Process::destroyForcibly);
    awaitProblem("no router of PgBouncer front has reported");
    command = startCutover();
    writers.awaitWrites();
    assertThat(operator.getStatus().primarySite()).isEqualTo(primary);
    startRouters();
    finishCutover("routers that start while the gate waits", command);
    assertThat(writers.listErrors().stream().skip(errorCount)).isEmpty();
  }

  private void assertGateNamesSilentComponents() throws Exception {
    Posix.sendSignal(databaseSide.getProcess(), Posix.SIGSTOP);
    awaitProblem("PgBouncer site-b: ");
    Posix.sendSignal(databaseSide.getProcess(), Posix.SIGCONT);

    routers.removeAll(front).forEach(Process::destroyForcibly);
    awaitProblem("no router of PgBouncer front has reported");
    Future<?> command = startCutover();
    writers.awaitWrites();
    assertThat(operator.getStatus().primarySite()).isEqualTo(primary);

    // A PgBouncer that returns after its deregistration still points at the closed site.
    cluster.runCommand("route --deregister front");
    command.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    startRouters();
    finishCutover("the deregistered PgBouncer", command);
  }

  private Future<?> startCutover() {
    Command command =
        primary == Site.A
            ? new Command.Advance(Phase.SITE_CUTOVER, false)
            : new Command.Rollback(Phase.READ_FLIP, false);
    return CompletableFuture.runAsync(
        () -> operator.execute(command, TestCluster.TIMEOUT, _ -> {}), Thread::startVirtualThread);
  }

  private void finishCutover(String description, Future<?> command) {
    assertThat(command).as(description).succeedsWithin(TestCluster.TIMEOUT);
    primary = primary.getOther();
    cutoverCount++;
    awaitWrites(description, primary);
  }

  private void awaitWrites(String description, Site site) {
    long startNanos = System.nanoTime();
    int port = getServer(site).createUrl("shop", "app").port();
    waitUntil(description, () -> counters.hasWritten(pooledUrl, port, startNanos));
    writers.awaitWrites();
  }

  private void awaitProblem(String text) {
    waitUntil(text, () -> operator.getStatus().toString().contains(text));
  }

  /** Each router has one session at each database. */
  private void awaitRouterSessions() {
    String query =
        "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'twoshape route' AND query ^@ 'EXECUTE'";
    for (Site site : Site.values()) {
      try (SqlSession session = connect(site)) {
        waitUntil("the routers' sessions", () -> session.queryLong(query) == routers.size());
      }
    }
  }

  private void waitUntil(String description, Callable<Boolean> condition) {
    await(description + "; the logs are in " + root)
        .atMost(TestCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(5))
        .pollInSameThread()
        .until(condition);
  }

  private void startRouters() throws IOException {
    startRouters(databaseSide, "--name site-b --beside b");
    startRouters(front, "--name front --pool-name 0=shop --role app --via b=127.0.0.1:" + linkPort);
  }

  private void startRouters(TestPooler pooler, String options) throws IOException {
    while (routers.get(pooler).size() < ROUTER_COUNT) {
      routers.put(
          pooler,
          cluster
              .buildCommand(
                  "route --pgbouncer postgresql://twoshape@%s --file %s %s"
                      .formatted(pooler.getConsoleUrl(), pooler.getPoolFile(), options))
              .redirectErrorStream(true)
              .redirectOutput(
                  ProcessBuilder.Redirect.appendTo(root.resolve("routers.log").toFile()))
              .start());
    }
  }

  private DatabaseUrl createProxiedUrl(Site site) throws IOException {
    int port = proxy.addProxy(getServer(site).createUrl("shop", "twoshape").port());
    return new DatabaseUrl("127.0.0.1", port, "shop", "twoshape", Map.of());
  }

  private String formatDirectUrl(Site site) {
    return "jdbc:postgresql://" + getServer(site).createUrl("shop", "app");
  }

  private TestServer getServer(Site site) {
    return site == Site.A ? serverA : serverB;
  }

  private SqlSession connect(Site site) {
    return new SqlSession(
        getServer(site).createUrl("shop", "twoshape"), "twoshape test", TestCluster.TIMEOUT);
  }

  private void runSql(Site site, String database, String user, String sql) {
    try (SqlSession session = getServer(site).connect(database, user)) {
      session.execute(sql);
    }
  }
}
