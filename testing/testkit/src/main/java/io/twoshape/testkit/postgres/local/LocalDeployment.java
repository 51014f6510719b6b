package io.twoshape.testkit.postgres.local;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.PostgresProvider;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.disk.FileTrees;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.launcher.LocalClusterOptions;
import io.twoshape.server.launcher.PortAllocator;
import io.twoshape.testkit.database.BenchDatabase;
import io.twoshape.testkit.database.ManagedProcess;
import io.twoshape.testkit.database.MigrationScript;
import io.twoshape.testkit.fault.LinkControl;
import io.twoshape.testkit.postgres.Logins;
import io.twoshape.testkit.postgres.PostgresDatabase;
import io.twoshape.testkit.scenario.Fault;
import io.twoshape.testkit.scenario.PostgresSetup;
import io.twoshape.testkit.scenario.Scenario;
import io.twoshape.testkit.task.TaskGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Both sites of a run on this machine: servers, control nodes, the route, and the link between. */
public final class LocalDeployment implements AutoCloseable {
  private final Path directory;
  private final Scenario scenario;
  private final PostgresSetup setup;
  private final Credentials credentials;
  private final String password;
  private final DelayedLink link = new DelayedLink();
  private final Map<Site, List<SiteServer>> serversBySite = new EnumMap<>(Site.class);
  private final LocalRoute route;

  /**
   * Starts nothing yet.
   *
   * @param routerCommand the command line of {@code twoshape route}, without its options
   */
  public LocalDeployment(Path directory, Scenario scenario, List<String> routerCommand)
      throws IOException {
    this.directory = directory.toAbsolutePath();
    this.scenario = scenario;
    credentials = Credentials.createRandom(this.directory.resolve("hosts-b"));
    password = credentials.password();
    setup = Objects.requireNonNull(scenario.postgres());
    // Root's servers run as another user.
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx--x--x"));
    PortAllocator ports = new PortAllocator(directory);
    IntSupplier portAllocator = () -> ports.allocateNode(1, NodeInfo.Role.STORE, Site.A).port();
    for (Site site : Site.values()) {
      List<SiteServer> servers = new ArrayList<>();
      for (int index = 0; index < setup.serversPerSite(); index++) {
        Path serverDirectory = this.directory.resolve("server-" + site + index);
        servers.add(new SiteServer(site, serverDirectory, portAllocator.getAsInt()));
      }
      serversBySite.put(site, servers);
    }
    route =
        new PgbouncerRoute(
            this.directory,
            setup,
            scenario.cluster().shardCount(),
            credentials,
            routerCommand,
            portAllocator);
  }

  /** Starts everything. The caller stops the cluster in {@code clusterDirectory}. */
  public BenchDatabase start(Path clusterDirectory, Path planFile) throws IOException {
    LinkConditions conditions = LinkControl.convertLink(scenario.link(), 1);
    link.setConditions(conditions);
    try (TaskGroup tasks = new TaskGroup()) {
      for (Site site : Site.values()) {
        for (SiteServer server : getServers(site)) {
          tasks.startTask(() -> createServer(site, server));
        }
      }
    }
    Files.writeString(credentials.hostsFile(), SiteServer.getAddress(Site.B) + " localhost\n");
    LocalCluster cluster =
        LocalCluster.start(
            clusterDirectory,
            new LocalClusterOptions(
                new PostgresProvider()
                    .configureUrls(listUrls(Site.A), listUrls(Site.B))
                    .orElseThrow(),
                List.of(Site.values()),
                0,
                scenario.cluster().controlNodesPerSite(),
                conditions,
                scenario.cluster().settings(),
                // A daemon has its own session, which SessionWeight explains.
                false),
            credentials::createEnvironment);
    route.start(cluster, link);
    SessionWeight.raiseWeight(ProcessHandle.current());
    return new ControlledDatabase(cluster, planFile);
  }

  /** Deletes the files of the stopped servers, but not their logs. */
  public void deleteData() {
    streamServers().forEach(server -> FileTrees.deleteTree(server.getDataDirectory()));
  }

  @Override
  public void close() {
    route.listProcesses().forEach(ManagedProcess::kill);
    try (link;
        TaskGroup tasks = new TaskGroup()) {
      streamServers().forEach(server -> tasks.startTask(server::stop));
    }
  }

  private void createServer(Site site, SiteServer server) {
    try {
      server.createServer(
          setup,
          streamShards().filter(shard -> getServer(site, shard).equals(server)).boxed().toList(),
          setup.countPgbouncersPerShard(scenario.cluster().shardCount()),
          credentials);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.addProxies(link);
  }

  private List<String> listUrls(Site site) {
    return streamShards().mapToObj(shard -> getServer(site, shard).formatUrl(shard)).toList();
  }

  private IntStream streamShards() {
    return IntStream.range(0, scenario.cluster().shardCount());
  }

  private SiteServer getServer(Site site, int shard) {
    return getServers(site).get(shard % setup.serversPerSite());
  }

  private List<SiteServer> getServers(Site site) {
    return Objects.requireNonNull(serversBySite.get(site));
  }

  private Stream<SiteServer> streamServers() {
    return serversBySite.values().stream().flatMap(List::stream);
  }

  /** Lets faults reach the processes and the link of this deployment. */
  private final class ControlledDatabase extends PostgresDatabase {
    private final @Nullable MigrationScript script;

    ControlledDatabase(LocalCluster cluster, Path planFile) {
      super(cluster, route, new Logins(password), planFile);
      script =
          setup.handwritten()
              ? new HandwrittenMigration(
                  PostgresProvider.listShards(cluster.getDirectory().getConfig()),
                  route,
                  new Logins(password),
                  scenario.stepTimeout())
              : null;
    }

    @Override
    public Optional<MigrationScript> findScript() {
      return Optional.ofNullable(script);
    }

    /** The checkpoint keeps the loaded pages from being written during the measurement. */
    @Override
    public void finishLoading() {
      super.finishLoading();
      try (TaskGroup tasks = new TaskGroup()) {
        getServers(Site.A)
            .forEach(server -> tasks.startTask(() -> server.runAsAdmin(password, "CHECKPOINT")));
      }
    }

    @Override
    public List<ManagedProcess> listProcesses() {
      return Stream.concat(streamServers(), route.listProcesses().stream()).toList();
    }

    @Override
    public Multimap<String, Path> listRouteThreads() {
      Multimap<String, Path> threads = ArrayListMultimap.create();
      threads.putAll("link", link.listThreads());
      route.listPgbouncers().stream()
          .flatMap(pgbouncer -> pgbouncer.findProcess().stream())
          .forEach(process -> threads.put("pgbouncer", Path.of("/proc/" + process.pid())));
      return threads;
    }

    @Override
    public Optional<ManagedProcess> findProcess(Fault.Target target, int shard, Site primarySite) {
      return switch (target) {
        case SOURCE_LEADER -> Optional.of(getServer(primarySite, shard));
        case TARGET_LEADER -> Optional.of(getServer(primarySite.getOther(), shard));
        default -> route.findProcess(target, shard);
      };
    }

    @Override
    public void setLinkConditions(LinkConditions conditions) {
      link.setConditions(conditions);
    }

    @Override
    protected boolean controlsProcesses() {
      return true;
    }
  }
}
