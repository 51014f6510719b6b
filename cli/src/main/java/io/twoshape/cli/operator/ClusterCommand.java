package io.twoshape.cli.operator;

import io.twoshape.cli.DirectoryOption;
import io.twoshape.cli.Installation;
import io.twoshape.core.cluster.Site;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.server.Json;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.ClusterInitializer;
import io.twoshape.server.config.TopologyFile;
import io.twoshape.server.driver.DriverProvider;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.operator.ControlRecovery;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code twoshape cluster}. */
@Command(
    name = "cluster",
    description = "Start, stop, configure and inspect a cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {ClusterStartCommand.class, ConfirmPrimaryCommand.class, PromoteCommand.class})
public final class ClusterCommand {
  @Mixin DirectoryOption directory;

  static Path getDefaultSchema() {
    return Installation.resolvePath("examples/shipments.yaml");
  }

  @Command(
      name = "stop",
      description = "Stop the cluster's nodes on this machine. Their data stays.")
  void stopCluster() {
    LocalCluster cluster = LocalCluster.attach(directory.getPath());
    ClusterConfig config = cluster.getDirectory().getConfig();
    long runningCount = cluster.listRunningIds().size();
    cluster.stop();
    System.out.println(
        config.local()
            ? "Stopped the cluster in " + directory.getPath() + "."
            : "Stopped %d of the cluster's %d nodes. Nodes on other machines are not affected."
                .formatted(runningCount, config.nodes().size()));
  }

  @Command(
      name = "init",
      description = "Write configuration and credentials for nodes on separate machines.")
  void initializeCluster(
      @Parameters(
              paramLabel = "TOPOLOGY",
              description = "The topology file; see examples/topology.yaml.")
          Path topologyFile) {
    printAddresses(
        ClusterInitializer.createDirectory(
                directory.getPath(), TopologyFile.load(topologyFile, getDefaultSchema()), false)
            .getConfig());
  }

  @Command(
      name = "readdress",
      description = {
        "Move a stopped cluster, or a copy of one, to the hosts and ports in its cluster.json.",
        "A local cluster gets free ports."
      })
  void readdressCluster(
      @Option(
              names = "--keep-tokens",
              description = "Keep the tokens that apps have. Never use it for a copy.")
          boolean keepTokens) {
    LocalCluster cluster = LocalCluster.attach(directory.getPath());
    cluster.readdress(keepTokens);
    printAddresses(cluster.getDirectory().getConfig());
    System.err.println(
        keepTokens ? "Give apps the new seeds.txt." : "Give apps the new seeds.txt and app.token.");
  }

  @Command(
      name = "recover-control",
      description =
          "Restart the control log at the primary site, after the other site was lost permanently while it held control votes, or after a restore has discarded the shards' epoch.")
  void recoverControl(
      @Option(names = "--lost-site", required = true, paramLabel = "SITE", description = "a or b.")
          Site lostSite,
      @Option(
              names = {"-y", "--yes"},
              description = "Skip the confirmation.")
          boolean yes) {
    ClusterDirectory cluster = ClusterDirectory.open(directory.getPath());
    ControlRecovery recovery =
        new ControlRecovery(cluster, DriverProvider.loadProvider(cluster.getConfig()), lostSite);
    recovery.checkPreconditions();
    Confirmation.confirmRecovery(lostSite, yes);
    recovery.recoverLog();
    System.out.printf(
        "The control log runs at site %s. Next, run 'twoshape migrate detach', or replace the machines of site %s.%n",
        lostSite.getOther(), lostSite);
  }

  private void printAddresses(ClusterConfig config) {
    TextTable table = new TextTable().addRow("ID", "ROLE", "SITE", "HOST", "PORT", "URL");
    config
        .nodes()
        .forEach(
            node ->
                table.addRow(
                    node.id(), node.role(), node.site(), node.host(), node.port(), node.httpUrl()));
    System.out.print(table);
    if (!config.local()) {
      System.err.printf(
          "Copy %s/hosts/HOST to each HOST, and run 'twoshape node run --id ID' there.%n",
          directory.getPath());
    }
  }

  @Command(
      name = "status",
      description = "Show each node's state and replicas, and what needs an operator.")
  void printStatus(@Option(names = "--json", description = "Print JSON.") boolean json) {
    Status status = new ControlSession(directory.getPath()).getClient().getStatus();
    boolean tls = ClusterDirectory.open(directory.getPath()).getConfig().tls();
    System.out.print(
        json ? Json.formatIndented(status) + "\n" : StatusText.formatNodes(status, tls));
  }
}
