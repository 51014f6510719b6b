package io.twoshape.cli.support;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.HiddenFailures;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.server.config.NodeSettings;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.launcher.PortAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Control node processes at each site, which control databases on test servers. Its files are under
 * {@code root}.
 */
public record PostgresCluster(Path root, int controlNodesPerSite) implements AutoCloseable {
  public PostgresCluster(Path root) {
    this(root, 3);
  }

  public void startNodes(DatabaseUrl source, DatabaseUrl target) throws IOException {
    startNodes(List.of(source), List.of(target));
  }

  /** Each list has one database per shard. */
  public void startNodes(List<DatabaseUrl> sources, List<DatabaseUrl> targets) throws IOException {
    startNodes(sources, targets, NodeSettings.DEFAULT.switchIntervalMs());
  }

  public void startNodes(
      List<DatabaseUrl> sources, List<DatabaseUrl> targets, long switchIntervalMillis)
      throws IOException {
    List<String> hosts = Collections.nCopies(controlNodesPerSite, "127.0.0.1");
    String topology =
        """
        database: postgres
        first_port: %d
        settings: {memory_mib: 512, switch_interval_ms: %d, jvm_options: "-Dtwoshape.rehearsal=false"}
        sites:
          a: {control: %s, databases: [%s]}
          b: {control: %s, databases: [%s]}
        """
            .formatted(
                new PortAllocator(root).allocateNode(1, NodeInfo.Role.CONTROL, Site.A).port(),
                switchIntervalMillis,
                hosts,
                formatUrls(sources),
                hosts,
                formatUrls(targets));
    runCommand("cluster init " + Files.writeString(root.resolve("topology.yaml"), topology));
    runCommand("node start --host 127.0.0.1");
  }

  private static String formatUrls(List<DatabaseUrl> urls) {
    return urls.stream()
        .map("\"postgresql://twoshape@%s\""::formatted)
        .collect(Collectors.joining(", "));
  }

  public TestCluster attachNodes() {
    return new TestCluster(LocalCluster.attach(root.resolve("cluster")));
  }

  public void runCommand(String arguments) {
    CommandRun.runProcess(buildCommand(arguments)).assertExitStatus(0);
  }

  public ProcessBuilder buildCommand(String arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(CommandRun.createCommandLine(root.resolve("cluster"), arguments));
    builder.environment().put("PGPASSWORD", TestServer.PASSWORD);
    return builder;
  }

  @Override
  public void close() {
    var _ = CommandRun.runProcess(buildCommand("cluster stop"));
    assertNoHiddenFailure(root);
  }

  /** Checks the logs of the stopped nodes under {@code directory}. */
  public static void assertNoHiddenFailure(Path directory) {
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path log : files.filter(file -> file.toString().endsWith(".log")).toList()) {
        HiddenFailures.assertNoneIn(Files.readString(log, StandardCharsets.ISO_8859_1).lines());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
