package io.twoshape.testkit.postgres.local;

import com.google.common.base.Joiner;
import com.google.common.io.Closer;
import io.twoshape.core.cluster.Site;
import io.twoshape.pgserver.ServerDirectory;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.PostgresPrograms;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One tier of PgBouncers at site A, each with its own {@code twoshape route} and its own shards.
 */
final class PgbouncerRoute implements LocalRoute {
  private final Path directory;
  private final PostgresSetup setup;
  private final String password;
  private final List<String> routerCommand;
  private final List<DatabaseUrl> consoleUrls;
  private final Route pools;
  private final List<Path> poolFiles = new ArrayList<>();
  private final List<ManagedProcess> pgbouncers = new CopyOnWriteArrayList<>();
  private final List<ManagedProcess> routers = new CopyOnWriteArrayList<>();

  PgbouncerRoute(
      Path directory,
      PostgresSetup setup,
      String password,
      List<String> routerCommand,
      IntSupplier portAllocator) {
    this.directory = directory;
    this.setup = setup;
    this.password = password;
    this.routerCommand = routerCommand;
    consoleUrls =
        IntStream.generate(portAllocator)
            .limit(setup.pgbouncerCount())
            .mapToObj(
                port ->
                    new DatabaseUrl(
                        SiteServer.getAddress(Site.A),
                        port,
                        "pgbouncer",
                        SiteServer.DRIVER_ROLE,
                        Map.of()))
            .toList();
    pools = Route.createForPgbouncers(consoleUrls);
  }

  @Override
  public void start(LocalCluster cluster) throws IOException {
    for (DatabaseUrl console : consoleUrls) {
      ServerDirectory files =
          new ServerDirectory(
              directory.resolve("pgbouncer-" + pgbouncers.size()),
              PostgresPrograms::findProgram,
              Map.of());
      Path poolFile = Files.createFile(files.getPath().resolve("pools.ini"));
      poolFiles.add(poolFile);
      writeConfiguration(files.getPath(), console, poolFile);
      pgbouncers.add(
          new RouteProcess(
              files.buildCommand("pgbouncer", "pgbouncer.ini"),
              files.getPath().resolve("log"),
              "process up"));
      ProcessBuilder router = new ProcessBuilder(new ArrayList<>(routerCommand));
      Collections.addAll(
          router.command(),
          "--dir=" + cluster.getDirectory().getPath(),
          "--pgbouncer=postgresql://" + console.user() + "@" + console,
          "--file=" + poolFile);
      router.environment().put("PGPASSWORD", password);
      // A router prints nothing when it is ready, so the run waits for its pools instead.
      routers.add(new RouteProcess(router, files.getPath().resolve("router.log"), ""));
    }
    pgbouncers.forEach(ManagedProcess::start);
    routers.forEach(ManagedProcess::start);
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
          consoleUrls.stream()
              .map(url -> closer.register(new ScriptSession(new Logins(password), url)))
              .toList();
      for (Path poolFile : poolFiles) {
        Files.write(poolFile, lines);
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
  public DatabaseUrl getUrl(int shard, String user) {
    return pools.getUrl(shard, user);
  }

  @Override
  public List<ManagedProcess> listProcesses() {
    return Stream.concat(routers.stream(), pgbouncers.stream()).toList();
  }

  @Override
  public Optional<ManagedProcess> findProcess(Fault.Target target, int shard) {
    return switch (target) {
      case PGBOUNCER -> Optional.of(pgbouncers.get(shard % pgbouncers.size()));
      case ROUTER -> Optional.of(routers.get(shard % routers.size()));
      default -> Optional.empty();
    };
  }

  private void writeConfiguration(Path files, DatabaseUrl console, Path poolFile)
      throws IOException {
    Files.write(
        files.resolve("users.txt"),
        Stream.of(SiteServer.DRIVER_ROLE, "app_v1", "app_v2")
            .map(user -> "\"%s\" \"%s\"".formatted(user, password))
            .toList());
    Map<String, Object> settings = new TreeMap<>();
    settings.put("listen_addr", console.host());
    settings.put("listen_port", console.port());
    settings.put("listen_backlog", 4096);
    settings.put("unix_socket_dir", "");
    // SCRAM would cost PgBouncer's one thread milliseconds for each of thousands of clients.
    settings.put("auth_type", "md5");
    settings.put("auth_file", "users.txt");
    settings.put("admin_users", SiteServer.DRIVER_ROLE);
    settings.put("pool_mode", "transaction");
    settings.put("server_login_retry", 0);
    settings.put("default_pool_size", setup.poolSize());
    settings.put("max_client_conn", 100_000);
    settings.put("log_connections", 0);
    settings.putAll(setup.pgbouncerSettings());
    Files.writeString(
        files.resolve("pgbouncer.ini"),
        "[pgbouncer]\n%s\n[databases]\n%%include %s\n"
            .formatted(Joiner.on('\n').withKeyValueSeparator(" = ").join(settings), poolFile));
  }
}
