package io.twoshape.cli.route;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.twoshape.cli.CommandException;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.cli.ExitStatus;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.PostgresProvider;
import io.twoshape.postgres.routing.FrontOptions;
import io.twoshape.postgres.routing.PoolRouter;
import io.twoshape.postgres.routing.PoolerAccess;
import io.twoshape.postgres.routing.PoolerRegistry;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.term.Shard;
import io.twoshape.server.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code twoshape route}. */
@Command(
    name = "route",
    description = "Keep a PgBouncer pointed at each shard's primary. Runs until it is stopped.")
public final class RouteCommand implements Callable<Integer> {
  @Mixin DirectoryOption directory;

  @Option(
      names = "--pgbouncer",
      paramLabel = "URL",
      description = "The admin console, such as postgresql://USER@localhost:6432/pgbouncer.")
  @Nullable String consoleUrl;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "The file that PgBouncer's [databases] section includes.")
  @Nullable Path poolFile;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The PgBouncer's name in status. Default: its host and port.")
  @Nullable String name;

  @Option(
      names = "--shards",
      paramLabel = "INDEX",
      split = ",",
      description = "The shards that this PgBouncer serves. Default: all.")
  List<Integer> shardIndexes = new ArrayList<>();

  @Option(
      names = "--pool-name",
      paramLabel = "SHARD=NAME",
      description = "The database name that applications use. Default: shard0, shard1 and so on.")
  Map<Integer, String> poolNames = new HashMap<>();

  @Option(
      names = "--client-setting",
      paramLabel = "NAME=VALUE",
      description =
          "With --via, what every client sends at login: application_name, client_encoding, datestyle or timezone.")
  Map<String, String> clientSettings = new HashMap<>();

  @Option(
      names = "--via",
      paramLabel = "SITE=HOST:PORT",
      description =
          "Reach a remote site through the PgBouncer beside its databases. With a list of n addresses, shard i uses address i modulo n.")
  Map<Site, String> linkAddresses = new HashMap<>();

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description = "With --via, a role whose connections are opened in advance. Repeat for each.")
  List<String> roles = new ArrayList<>();

  @Option(
      names = "--link-pool-size",
      paramLabel = "N",
      description =
          "With --via, the connections of each shard and role. Default: default_pool_size.")
  @Nullable Integer linkPoolSize;

  @Option(
      names = "--link-pgbouncer",
      paramLabel = "URL",
      description = "The admin console of a second PgBouncer that keeps the connections of --via.")
  @Nullable String linkConsoleUrl;

  @Option(
      names = "--link-file",
      paramLabel = "FILE",
      description = "The file that the second PgBouncer includes.")
  @Nullable Path linkPoolFile;

  @Option(
      names = "--beside",
      paramLabel = "SITE",
      description = "This PgBouncer is beside the databases of SITE, and serves those with --via.")
  @Nullable Site databaseSite;

  @Option(
      names = "--database-host",
      paramLabel = "HOST",
      description =
          "With --beside, the host or socket directory through which PgBouncer reaches the databases.")
  @Nullable String databaseHost;

  @Option(
      names = "--deregister",
      paramLabel = "NAME",
      description = "Stop waiting for a PgBouncer that is gone, and exit.")
  @Nullable String deregisteredName;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Shard> shards =
        selectShards(
            PostgresProvider.listShards(ClusterDirectory.open(directory.getPath()).getConfig()));
    if (deregisteredName != null) {
      deregisterPooler(shards, deregisteredName);
      return ExitStatus.DONE;
    }
    try (PoolRouter router = startRouter(shards)) {
      Thread stopHook = new Thread(router::stopRouting);
      Runtime.getRuntime().addShutdownHook(stopHook);
      try {
        Thread.currentThread().join();
      } finally {
        Runtime.getRuntime().removeShutdownHook(stopHook);
      }
    } catch (DatabaseException e) {
      throw CommandException.forFailure("PgBouncer: " + e.getMessage());
    }
    return ExitStatus.DONE;
  }

  private List<Shard> selectShards(List<Shard> shards) {
    for (int index : Iterables.concat(shardIndexes, poolNames.keySet())) {
      if (index < 0 || index >= shards.size()) {
        throw CommandException.forBadInput(
            "there is no shard %s; expected 0 to %s".formatted(index, shards.size() - 1));
      }
    }
    return shardIndexes.isEmpty()
        ? shards
        : shardIndexes.stream().distinct().map(shards::get).toList();
  }

  private PoolRouter startRouter(List<Shard> shards) throws IOException, InterruptedException {
    PoolerAccess access = createAccess(consoleUrl, poolFile, "--pgbouncer and --file");
    String poolerName = name == null ? access.createDefaultName() : name;
    FrontOptions options =
        new FrontOptions(
            poolNames,
            clientSettings,
            Map.copyOf(Maps.transformValues(linkAddresses, RouteCommand::parseAddresses)),
            roles.stream().distinct().toList(),
            Optional.ofNullable(linkPoolSize),
            linkConsoleUrl == null && linkPoolFile == null
                ? Optional.empty()
                : Optional.of(
                    createAccess(
                        linkConsoleUrl, linkPoolFile, "--link-pgbouncer and --link-file")));
    if (databaseSite == null) {
      if (databaseHost != null) {
        throw CommandException.forBadInput("--database-host needs --beside");
      }
      return PoolRouter.startAtFront(shards, poolerName, access, options);
    }
    if (!options.equals(FrontOptions.ONE_TIER)) {
      throw CommandException.forBadInput(
          "--beside takes no --via, --role, --pool-name or --client-setting");
    }
    return PoolRouter.startBesideDatabases(
        shards,
        poolerName,
        access,
        databaseSite,
        Optional.ofNullable(databaseHost)
            .map(host -> DatabaseUrl.parse(DatabaseUrl.formatSetting("host", host)).host()));
  }

  private static PoolerAccess createAccess(
      @Nullable String url, @Nullable Path file, String optionNames) {
    if (url == null || file == null) {
      throw CommandException.forBadInput("both " + optionNames + " are required");
    }
    return new PoolerAccess(DatabaseUrl.parse(url), file);
  }

  private static List<DatabaseUrl.Address> parseAddresses(String text) {
    if (!text.matches("([^,/@?]+:\\d+,)*[^,/@?]+:\\d+")) {
      throw CommandException.forBadInput("--via expects SITE=HOST:PORT, or a list of HOST:PORT");
    }
    return DatabaseUrl.parse("postgresql://" + text + "/pgbouncer").addresses();
  }

  private static void deregisterPooler(List<Shard> shards, String poolerName) {
    int removedCount = 0;
    List<String> failures = new ArrayList<>();
    for (Shard shard : shards) {
      for (Site site : shard.listSites()) {
        try {
          removedCount += PoolerRegistry.deregisterPooler(shard, site, poolerName) ? 1 : 0;
        } catch (DatabaseException e) {
          failures.add(shard.locateMessage(site, e.getMessage()));
        }
      }
    }
    if (!failures.isEmpty()) {
      throw CommandException.forFailure(
          "deregistered at %s databases, but not at %s others; %s"
              .formatted(removedCount, failures.size(), failures.getFirst()));
    }
    if (removedCount == 0) {
      throw CommandException.forFailure("no PgBouncer is registered as " + poolerName);
    }
  }
}
