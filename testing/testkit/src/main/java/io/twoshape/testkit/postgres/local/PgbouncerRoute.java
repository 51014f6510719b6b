package io.twoshape.testkit.postgres.local;

import com.google.common.io.Closer;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.term.Shard;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.testkit.database.ManagedProcess;
import io.twoshape.testkit.postgres.Logins;
import io.twoshape.testkit.postgres.Route;
import io.twoshape.testkit.postgres.ScriptSession;
import io.twoshape.testkit.scenario.Fault;
import io.twoshape.testkit.scenario.PostgresSetup;
import io.twoshape.testkit.task.TaskGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TimeZone;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * PgBouncers at site A, each with its own {@code twoshape route} and its own shards. With two
 * tiers, each has a partner beside the databases of site B.
 */
final class PgbouncerRoute implements LocalRoute {
  private final PostgresSetup setup;
  private final int shardCount;
  private final Credentials credentials;
  private final List<String> routerCommand;
  private final List<LocalPgbouncer> fronts = new ArrayList<>();
  private final List<LocalPgbouncer> partners = new ArrayList<>();
  private final Route pools;

  /** In both lists, the fronts' processes come first. */
  private final List<ManagedProcess> pgbouncers = new CopyOnWriteArrayList<>();

  private final List<ManagedProcess> routers = new CopyOnWriteArrayList<>();

  PgbouncerRoute(
      Path directory,
      PostgresSetup setup,
      int shardCount,
      Credentials credentials,
      List<String> routerCommand,
      IntSupplier portAllocator) {
    this.setup = setup;
    this.shardCount = shardCount;
    this.credentials = credentials;
    this.routerCommand = routerCommand;
    for (int index = 0; index < setup.pgbouncerCount(); index++) {
      fronts.add(
          new LocalPgbouncer(
              Site.A, directory.resolve("pgbouncer-" + index), portAllocator.getAsInt()));
      if (setup.tierCount() == 2) {
        partners.add(
            new LocalPgbouncer(
                Site.B, directory.resolve("pgbouncer-b" + index), portAllocator.getAsInt()));
      }
    }
    pools =
        Route.createForPgbouncers(
            fronts.stream().map(LocalPgbouncer::getConsoleUrl).toList(), shardCount);
  }

  @Override
  public void start(LocalCluster cluster, DelayedLink link) throws IOException {
    for (int index = 0; index < fronts.size(); index++) {
      addProcesses(cluster, fronts.get(index), index, listFrontOptions(index));
    }
    for (int index = 0; index < partners.size(); index++) {
      LocalPgbouncer partner = partners.get(index);
      link.addProxy(
          new InetSocketAddress(SiteServer.getAddress(Site.A), partner.port()),
          new InetSocketAddress(SiteServer.getAddress(Site.B), partner.port()),
          false);
      addProcesses(
          cluster,
          partner,
          index,
          List.of("--beside=b", "--database-host=" + SiteServer.getAddress(Site.B)));
    }
    pgbouncers.forEach(ManagedProcess::start);
    routers.forEach(ManagedProcess::start);
  }

  private List<String> listFrontOptions(int index) {
    if (partners.isEmpty()) {
      return List.of();
    }
    return List.of(
        "--via=b=" + SiteServer.getAddress(Site.A) + ":" + partners.get(index).port(),
        "--link-pool-size=" + setup.linkPoolSize(),
        "--role=app_v1",
        "--role=app_v2",
        // Every client is pgJDBC, which sends these.
        "--client-setting=application_name=" + Logins.APPLICATION_NAME,
        "--client-setting=timezone=" + TimeZone.getDefault().getID());
  }

  private void addProcesses(
      LocalCluster cluster, LocalPgbouncer pgbouncer, int index, List<String> options)
      throws IOException {
    pgbouncers.add(pgbouncer.createProcess(setup, credentials.scramSecret()));
    ProcessBuilder router = new ProcessBuilder(new ArrayList<>(routerCommand));
    Collections.addAll(
        router.command(),
        "--dir=" + cluster.getDirectory().getPath(),
        "--name=" + pgbouncer.getName(),
        "--pgbouncer=" + pgbouncer.formatRouterUrl(),
        "--file=" + pgbouncer.getPoolFile());
    IntStream.range(0, shardCount)
        .filter(shard -> Route.servesShard(index, fronts.size(), shard, shardCount))
        .forEach(shard -> router.command().add("--shards=" + shard));
    router.command().addAll(options);
    router.environment().putAll(credentials.createEnvironment(pgbouncer.site()));
    // A router prints nothing when it is ready, so the run waits for its pools instead.
    routers.add(
        new RouteProcess(
            pgbouncer.getName() + "-router",
            router,
            pgbouncer.directory().resolve("router.log"),
            "",
            _ -> {}));
  }

  @Override
  public void switchPools(List<Shard> shards, Runnable drain) throws IOException {
    routers.forEach(ManagedProcess::kill);
    routers.clear();
    List<String> lines =
        shards.stream()
            .map(
                shard ->
                    "shard%d = host=%s port=%d dbname=%s"
                        .formatted(
                            shard.index(),
                            SiteServer.getAddress(Site.A),
                            shard.getUrl(Site.B).port(),
                            shard.getUrl(Site.B).database()))
            .toList();
    try (Closer closer = Closer.create()) {
      List<ScriptSession> consoles =
          fronts.stream()
              .map(
                  front ->
                      new ScriptSession(new Logins(credentials.password()), front.getConsoleUrl()))
              .map(closer::register)
              .toList();
      for (LocalPgbouncer front : fronts) {
        Files.write(front.getPoolFile(), lines);
      }
      runOnConsoles(consoles, "PAUSE");
      try {
        drain.run();
        runOnConsoles(consoles, "RELOAD");
      } finally {
        runOnConsoles(consoles, "RESUME");
      }
    }
  }

  private static void runOnConsoles(List<ScriptSession> consoles, String command) {
    try (TaskGroup tasks = new TaskGroup()) {
      consoles.forEach(console -> tasks.startTask(() -> console.runSql(command)));
    }
  }

  @Override
  public List<DatabaseUrl> listUrls(int shard, String user) {
    return pools.listUrls(shard, user);
  }

  @Override
  public List<ManagedProcess> listProcesses() {
    return Stream.concat(routers.stream(), pgbouncers.stream()).toList();
  }

  @Override
  public List<ManagedProcess> listPgbouncers() {
    return List.copyOf(pgbouncers);
  }

  @Override
  public Optional<ManagedProcess> findProcess(Fault.Target target, int shard) {
    int index = shard % fronts.size();
    return switch (target) {
      case PGBOUNCER -> Optional.of(pgbouncers.get(index));
      case ROUTER -> Optional.of(routers.get(index));
      default -> Optional.empty();
    };
  }
}
