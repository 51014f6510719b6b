package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.HttpCaller;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.plan.spi.Translator;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.operator.NodeHttpClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Only commands that {@link #runWithTranslator} runs, and their nodes, have the translator. */
class RemovedTranslatorIT {
  /** Splits a name at its first space. */
  public static class NameTranslator implements Translator {
    @Override
    public String getName() {
      return "person-name";
    }

    @Override
    public int getVersion() {
      return 1;
    }

    @Override
    public List<String> getFieldNames() {
      return List.of("given", "family");
    }

    @Override
    public String[] split(String text) {
      return text.split(" ", 2);
    }

    @Override
    public String join(String[] fields) {
      return String.join(" ", fields);
    }
  }

  /** The version that an amendment selects. */
  public static final class SecondVersion extends NameTranslator {
    @Override
    public int getVersion() {
      return 2;
    }
  }

  private static final String PLAN =
      """
        name: split-name
        table: shipments
        from: v1
        to: v2
        operations:
          - split_column: {column: recipient, into: [given, family], unparsed: rest, translator: person-name}
        """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  @Test
  void nodeNeedsATranslatorOnlyWhileTheCurrentEpochNamesIt() throws IOException {
    installTranslators(NameTranslator.class);
    try (TestCluster cluster = startCluster()) {
      NodeHttpClient http = new NodeHttpClient(cluster.getDirectory());
      var store = cluster.getDirectory().getConfig().getNode(6);
      http.sendRequest(
          store,
          "PUT",
          HttpCaller.formatWritePath("one", "v1", 1),
          Map.of("recipient", "Ada Lovelace"),
          JsonNode.class);

      // Site b keeps an epoch of the first migration, and node 6 one of the second.
      runWithTranslator(
          "migrate start "
              + Files.writeString(root.resolve("plan.yaml"), PLAN + "target_site: b\n"));
      runWithTranslator("migrate advance --to read-flip");
      runWithTranslator("migrate rollback --to baseline --force");
      runWithTranslator("migrate start " + Files.writeString(root.resolve("plan.yaml"), PLAN));
      runWithTranslator("migrate advance --to site-cutover");
      listNodes(cluster, NodeInfo.Role.STORE, Site.B).forEach(cluster.nodes()::killNode);
      cluster.nodes().killNode(6);
      cluster.nodes().startNode(6);
      Awaitility.await().atMost(TestCluster.TIMEOUT).until(() -> !cluster.nodes().isRunning(6));
      assertThat(cluster.getDirectory().getLogFile(6))
          .content()
          .contains("unknown translator 'person-name'");
      runWithTranslator("migrate advance --to contract --force --yes");
      Awaitility.await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () -> cluster.runCommand(0, "migrate history").output().contains("purge finished"));

      cluster.nodes().stop();

      // Node 6 first hears the outdated epoch of site b, and then replays its log.
      cluster.nodes().startNode(6);
      listNodes(cluster, NodeInfo.Role.STORE, Site.B).forEach(cluster.nodes()::startNode);
      awaitEpochOrExit(cluster, 6);
      List.of(4, 5).forEach(cluster.nodes()::startNode);
      awaitEpochOrExit(cluster, 4);
      for (Site site : Site.values()) {
        listNodes(cluster, NodeInfo.Role.CONTROL, site).forEach(cluster.nodes()::startNode);
      }
      cluster.nodes().awaitReady(TestCluster.TIMEOUT);

      cluster.runCommand(0, "migrate verify");
      cluster.nodes().awaitReady(TestCluster.TIMEOUT);
      assertThat(
              http.sendRequest(
                      store, "GET", HttpCaller.ROWS_PATH + "/one?shape=v2", null, JsonNode.class)
                  .at("/row/family")
                  .asText())
          .isEqualTo("Lovelace");
    }
  }

  @Test
  void nodeExitsIfEveryReplicaNeedsTheVersionThatAnAmendmentReplaced() throws IOException {
    installTranslators(NameTranslator.class, SecondVersion.class);
    try (TestCluster cluster = startCluster()) {
      Path planFile = root.resolve("plan.yaml");
      cluster.runCommand(0, "import --generate 2000");
      cluster.runCommand(0, "migrate throttle 1");
      runWithTranslator(
          "migrate start "
              + Files.writeString(planFile, PLAN + "translator_versions: {person-name: 1}"));
      runWithTranslator("migrate advance --to backfill");
      cluster.waitUntil(
          status ->
              status.shards().stream()
                  .anyMatch(
                      shard ->
                          shard.status() != null
                              && shard.status().work().rewrite().scannedCount() > 0));
      runWithTranslator(
          "migrate amend "
              + Files.writeString(planFile, PLAN + "translator_versions: {person-name: 2}"));

      cluster.nodes().stop();
      installTranslators(SecondVersion.class);
      // Its exit status depends on how soon a node exits.
      var _ = tryWithTranslator("node start --host 127.0.0.1");

      Awaitility.await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(cluster.getStoreIds(Site.A))
                      .anySatisfy(
                          id ->
                              assertThat(cluster.getDirectory().getLogFile(id))
                                  .content()
                                  .containsPattern(
                                      "node stopped: .*version 1 of translator 'person-name'")));
    }
  }

  private static List<Integer> listNodes(TestCluster cluster, NodeInfo.Role role, Site site) {
    return cluster.getDirectory().getConfig().selectNodes(role).stream()
        .filter(node -> node.site() == site)
        .map(NodeEntry::id)
        .toList();
  }

  private static void awaitEpochOrExit(TestCluster cluster, int nodeId) {
    NodeHttpClient http = new NodeHttpClient(cluster.getDirectory());
    NodeEntry node = cluster.getDirectory().getConfig().getNode(nodeId);
    Awaitility.await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () ->
                !cluster.nodes().isRunning(nodeId)
                    || http.sendRequest(node, "GET", "/v1/epoch", null, JsonNode.class)
                            .path("epoch")
                            .asLong()
                        > 0);
  }

  private TestCluster startCluster() {
    runWithTranslator(
        "cluster start --shards 2 --set memory_mib=512 --set jvm_options=-Dtwoshape.rehearsal=false");
    return new TestCluster(LocalCluster.attach(root.resolve("cluster")));
  }

  private void installTranslators(Class<?>... types) throws IOException {
    List<String> classNames = Stream.of(types).map(Class::getName).toList();
    Path services = Files.createDirectories(root.resolve("classes/META-INF/services"));
    Files.write(services.resolve(Translator.class.getName()), classNames);
    for (String className : classNames) {
      String resource = className.replace('.', '/') + ".class";
      Path classFile = root.resolve("classes").resolve(resource);
      Files.createDirectories(classFile.getParent());
      try (InputStream input = ClassLoader.getSystemResourceAsStream(resource)) {
        Files.write(classFile, input.readAllBytes());
      }
    }
  }

  private void runWithTranslator(String arguments) {
    tryWithTranslator(arguments).assertExitStatus(0);
  }

  private CommandRun tryWithTranslator(String arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(CommandRun.createCommandLine(root.resolve("cluster"), arguments));
    builder.environment().put("TWOSHAPE_CLASSPATH", root.resolve("classes").toString());
    // The optimizing compilers of 12 nodes would take most of the test's time.
    builder
        .command()
        .replaceAll(
            argument ->
                argument.startsWith("jvm_options=")
                    ? argument + " -XX:TieredStopAtLevel=1"
                    : argument);
    int classPathIndex = builder.command().indexOf("-cp") + 1;
    builder
        .command()
        .set(classPathIndex, builder.command().get(classPathIndex) + ":" + root.resolve("classes"));
    return CommandRun.runProcess(builder);
  }
}
