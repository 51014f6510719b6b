package io.twoshape.server.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.orchestrator.ControlNode;
import io.twoshape.raft.log.LogPosition;
import io.twoshape.server.Json;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterInitializer;
import io.twoshape.server.config.DatabaseConfig;
import io.twoshape.server.config.NodeSettings;
import io.twoshape.server.config.Topology;
import io.twoshape.server.driver.DriverProvider.DatabaseEpoch;
import io.twoshape.server.driver.EmptyDatabaseProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The preconditions, against restarted nodes of site a that have no confirmed epoch. */
class ControlRecoveryTest {
  private static final Epoch READ_FLIP = createEpoch(5, Phase.READ_FLIP);
  private static final Epoch SEAL = Transitions.findNextSeal(READ_FLIP).orElseThrow();
  private static final Epoch HANDOVER = SEAL.handOver();

  private final List<HttpServer> servers = new ArrayList<>();
  private final AtomicReference<Object> controlReply = new AtomicReference<>();
  private final AtomicReference<Object> storeReply = new AtomicReference<>();
  private ControlRecovery recovery;
  private volatile boolean hasLeader;

  @BeforeEach
  void startNodes(@TempDir Path path) throws IOException {
    Topology topology =
        new Topology(
            DatabaseConfig.createDefault(1, 1, Path.of("../examples/shipments.yaml")),
            List.of(
                startNode(NodeInfo.Role.CONTROL, controlReply),
                startNode(NodeInfo.Role.STORE, storeReply)),
            NodeSettings.DEFAULT,
            false);
    recovery =
        new ControlRecovery(
            ClusterInitializer.createDirectory(path, topology, true),
            new EmptyDatabaseProvider(),
            Site.B);
  }

  @AfterEach
  void stopNodes() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void acceptsAnUndecidedSeal() {
    setEpochs(SEAL, SEAL);

    assertThatCode(recovery::checkPreconditions).doesNotThrowAnyException();
  }

  @Test
  void refusesAHandoverInTheLogOrInAShard() {
    setEpochs(HANDOVER, SEAL);
    assertThatThrownBy(recovery::checkPreconditions).hasMessageContaining("site b is primary");

    setEpochs(SEAL, HANDOVER);
    assertThatThrownBy(recovery::checkPreconditions).hasMessageContaining("site b is primary");
  }

  @Test
  void continuesFromTheNewestEpochOfTheLogOrAShard() {
    List<Epoch> epochs =
        List.of(READ_FLIP, SEAL, createEpoch(7, Phase.READ_FLIP), createEpoch(10, Phase.BACKFILL));
    for (Epoch logged : epochs) {
      for (Epoch stored : epochs) {
        setEpochs(logged, stored);
        assertThat(selectEpoch()).isEqualTo(stored.number() > logged.number() ? stored : logged);
      }
    }
    setEpochs(HANDOVER, epochs.getLast());
    assertThat(selectEpoch()).isEqualTo(epochs.getLast());
  }

  @Test
  void continuesFromTheEpochOfAnExternalDatabaseOrRefuses(@TempDir Path path) throws IOException {
    Topology topology =
        new Topology(
            DatabaseConfig.createExternal("empty", 1, Map.of()),
            List.of(startNode(NodeInfo.Role.CONTROL, controlReply)),
            NodeSettings.DEFAULT,
            false);
    AtomicReference<DatabaseEpoch> database = new AtomicReference<>();
    var provider =
        new EmptyDatabaseProvider() {
          @Override
          public List<DatabaseEpoch> readDatabaseEpochs(ClusterConfig config, Site site) {
            return site == Site.A ? List.of(database.get()) : List.of();
          }
        };
    recovery =
        new ControlRecovery(
            ClusterInitializer.createDirectory(path, topology, true), provider, Site.B);
    setEpochs(READ_FLIP, READ_FLIP);
    Epoch rollback = createEpoch(6, Phase.BACKFILL);

    database.set(new DatabaseEpoch(6, true, rollback, 2));
    assertThat(selectEpoch()).isEqualTo(rollback);
    database.set(new DatabaseEpoch(6, false, READ_FLIP, 2));
    assertThat(selectEpoch()).isEqualTo(SEAL);
    database.set(new DatabaseEpoch(7, false, READ_FLIP, 2));
    assertThatThrownBy(recovery::checkPreconditions).hasMessageContaining("site b is primary");
    database.set(new DatabaseEpoch(6, true, Epoch.INITIAL, 2));
    assertThatThrownBy(recovery::checkPreconditions).hasMessageContaining("ends at epoch 5");

    // A restored control node elects itself.
    hasLeader = true;
    database.set(new DatabaseEpoch(5, true, READ_FLIP, 2));
    assertThatThrownBy(recovery::checkPreconditions).hasMessageContaining("has a leader");
    database.set(new DatabaseEpoch(6, true, rollback, 2));
    assertThat(selectEpoch()).isEqualTo(rollback);
    database.set(new DatabaseEpoch(5, true, READ_FLIP, 9));
    assertThat(recovery.selectLongestLog().getValue().databaseTerm()).isEqualTo(9);
  }

  @Test
  void refusesWhileAShardIsSilent() {
    setEpochs(SEAL, SEAL);
    storeReply.set(null);

    assertThatThrownBy(recovery::checkPreconditions).hasMessageContaining("0 of the 1 shards");
  }

  private static Epoch createEpoch(long number, Phase phase) {
    return new Epoch(number, phase, Site.A, 1, false, true, phase, List.of());
  }

  private Epoch selectEpoch() {
    return recovery.selectLongestLog().getValue().newestEpoch();
  }

  private void setEpochs(Epoch logged, Epoch stored) {
    controlReply.set(new ControlNode.LogEnd(new LogPosition(2, 30), logged));
    storeReply.set(new ControlRecovery.StoreReply(List.of(0), stored, stored));
  }

  private NodeInfo startNode(NodeInfo.Role role, AtomicReference<Object> reply) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          if (hasLeader && exchange.getRequestURI().getPath().equals("/v1/leader")) {
            exchange.sendResponseHeaders(200, 0);
            Json.MAPPER.writeValue(exchange.getResponseBody(), new OperatorApi.Leader(1));
            exchange.close();
            return;
          }
          boolean answers =
              exchange.getRequestURI().getPath().equals(ControlRecovery.PATH)
                  && reply.get() != null;
          exchange.sendResponseHeaders(answers ? 200 : 503, 0);
          Json.MAPPER.writeValue(exchange.getResponseBody(), reply.get());
          exchange.close();
        });
    server.start();
    servers.add(server);
    int id = servers.size();
    return new NodeInfo(id, role, Site.A, "127.0.0.1", id, server.getAddress().getPort());
  }
}
