package io.twoshape.cli.support;

import io.twoshape.cli.Installation;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.Peer;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeSettings;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.launcher.LocalClusterOptions;
import io.twoshape.server.operator.OperatorClient;
import io.twoshape.testkit.fault.NodeFaults;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.awaitility.Awaitility;

/** A small local cluster with the shipments table, whose nodes exit with the test JVM. */
public record TestCluster(LocalCluster nodes) implements AutoCloseable {
  public static final int SHARD_COUNT = 4;
  public static final Duration TIMEOUT = Duration.ofMinutes(2);

  /**
   * A rehearsal would take most of a test's CPU time, so only tests with other settings run one.
   */
  public static final NodeSettings SETTINGS =
      NodeSettings.DEFAULT
          .withSetting("memory_mib", 1024)
          .withSetting("jvm_options", "-Dtwoshape.rehearsal=false");

  public static TestCluster start(Path directory) {
    return start(directory, SETTINGS);
  }

  public static TestCluster start(Path directory, NodeSettings settings) {
    return start(directory, resolveDefaultSchema(), settings, 3);
  }

  public static TestCluster start(Path directory, Path schemaFile) {
    return start(directory, schemaFile, SETTINGS, 3);
  }

  /** The control log has one voter, so a stall of its leader starts no election. */
  public static TestCluster startWithOneVoter(Path directory) {
    return start(directory, resolveDefaultSchema(), SETTINGS, 1);
  }

  private static Path resolveDefaultSchema() {
    return Installation.resolvePath("examples/shipments.yaml");
  }

  private static TestCluster start(
      Path directory, Path schemaFile, NodeSettings settings, int controlNodesPerSite) {
    return new TestCluster(
        LocalCluster.start(
            directory,
            new LocalClusterOptions(
                SHARD_COUNT,
                3,
                controlNodesPerSite,
                3,
                schemaFile,
                LinkConditions.NONE,
                settings,
                true)));
  }

  public ClusterDirectory getDirectory() {
    return nodes.getDirectory();
  }

  public NodeFaults getFaults() {
    return new NodeFaults(nodes);
  }

  public Status getStatus() {
    return new OperatorClient(getDirectory()).getStatus();
  }

  public List<Integer> getStoreIds(Site site) {
    return getDirectory().getConfig().listBootstrapIds(NodeInfo.Role.STORE, site);
  }

  public HttpCaller createCaller(int nodeId, Peer.Role role) {
    return new HttpCaller(
        getDirectory().getConfig().getNode(nodeId).httpUrl(),
        getDirectory().getCredentials().readToken(role));
  }

  public HttpCaller createAppCaller(Site site) {
    return createCaller(getStoreIds(site).getFirst(), Peer.Role.APP);
  }

  public CommandRun runCommand(int expectedExitStatus, String arguments) {
    return CommandRun.runTwoshape(getDirectory().getPath(), arguments)
        .assertExitStatus(expectedExitStatus);
  }

  public void waitUntil(Predicate<Status> condition) {
    Awaitility.await().atMost(TIMEOUT).until(this::getStatus, condition);
  }

  @Override
  public void close() {
    nodes.close();
  }
}
