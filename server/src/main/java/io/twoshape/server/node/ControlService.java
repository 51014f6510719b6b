package io.twoshape.server.node;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.driver.ControlPeers;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.Network;
import io.twoshape.orchestrator.ControlNode;
import io.twoshape.orchestrator.access.AccessMonitor;
import io.twoshape.server.driver.DriverProvider;
import io.twoshape.server.http.CommittedEpochSource;
import io.twoshape.server.http.HttpRoutes;
import io.twoshape.server.monitoring.MonitoringApi;
import io.twoshape.server.operator.OperatorApi;
import java.util.List;
import java.util.Optional;

/** The control log, the orchestrator and the operator API. */
final class ControlService implements NodeService {
  private final NodeRuntime runtime;
  private final ControlNode control;

  ControlService(NodeRuntime runtime, DriverProvider provider) {
    this.runtime = runtime;
    ControlNode.BootstrapConfig bootstrapConfig =
        new ControlNode.BootstrapConfig(
            provider.createMembership(runtime),
            provider.loadInitialTables(runtime.directory()),
            runtime.bootstrap());
    control = runtime.loop().call(() -> startControlNode(runtime, provider, bootstrapConfig));
  }

  private static ControlNode startControlNode(
      NodeRuntime runtime, DriverProvider provider, ControlNode.BootstrapConfig bootstrapConfig) {
    DatabaseDriver driver = provider.createDriver(runtime);
    ControlNode control =
        new ControlNode(
            bootstrapConfig,
            runtime.config().settings().toControlSettings(),
            runtime.loop(),
            runtime.openStateDisk(),
            runtime.raft(),
            runtime.network(),
            driver);
    int nodeId = runtime.self().id();
    Network network =
        new SignedNetwork(
            nodeId, runtime.directory().getCredentials().deriveControlKey(), runtime.network());
    driver.connectPeers(new ControlPeers(nodeId, network, () -> listControlNodes(control)));
    driver
        .createProbe()
        .ifPresent(
            probe ->
                AccessMonitor.start(
                    nodeId,
                    runtime.loop(),
                    network,
                    control,
                    driver.getShards()::getStatus,
                    probe));
    return control;
  }

  private static List<NodeInfo> listControlNodes(ControlNode control) {
    return control.getMembership().nodes().stream()
        .filter(node -> node.role() == NodeInfo.Role.CONTROL)
        .toList();
  }

  @Override
  public Epoch getEpoch() {
    return control.getEpoch();
  }

  @Override
  public Optional<String> findUnreadyReason() {
    Optional<String> recoveryReason = control.findRecoveryReason();
    if (recoveryReason.isPresent()) {
      return recoveryReason;
    }
    if (control.getLeaderId() == NodeInfo.NO_NODE) {
      return Optional.of("the control group has no leader");
    }
    return getEpoch().number() == 0
        ? Optional.of("the control log has no epoch yet")
        : Optional.empty();
  }

  @Override
  public void addRoutes(HttpRoutes routes, CommittedEpochSource epochs) {
    new MonitoringApi(runtime.directory(), runtime.self().id(), runtime.loop())
        .addControlRoutes(routes, control);
    new OperatorApi(
            control, runtime.loop(), runtime.self(), runtime.config().tls(), runtime.directory())
        .addRoutes(routes);
  }
}
