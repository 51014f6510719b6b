package io.twoshape.server.operator;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.epoch.Phase;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.orchestrator.ControlNode;
import io.twoshape.raft.log.LogPosition;
import io.twoshape.server.Json;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterInitializer;
import io.twoshape.server.config.DatabaseConfig;
import io.twoshape.server.config.NodeSettings;
import io.twoshape.server.config.Topology;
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
  private static final EpochSummary READ_FLIP = new EpochSummary(5, Phase.READ_FLIP, Site.A, false);
  private static final EpochSummary SEAL = new EpochSummary(6, Phase.READ_FLIP, Site.A, true);
  private static final EpochSummary HANDOVER =
      new EpochSummary(7, Phase.SITE_CUTOVER, Site.B, false);

  private final List<HttpServer> servers = new ArrayList<>();
  private final AtomicReference<Object> controlReply = new AtomicReference<>();
  private final AtomicReference<Object> storeReply = new AtomicReference<>();
  private ControlRecovery recovery;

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
  void acceptsALogThatLacksOneCutoverButNoMore() {
    setEpochs(HANDOVER, new EpochSummary(9, Phase.READ_FLIP, Site.A, false));
    assertThatCode(recovery::checkPreconditions).doesNotThrowAnyException();

    setEpochs(HANDOVER, new EpochSummary(10, Phase.BACKFILL, Site.A, false));
    assertThatThrownBy(recovery::checkPreconditions).hasMessageContaining("ends at epoch 7");
  }

  @Test
  void acceptsALogThatLacksASealOrItsAbort() {
    EpochSummary abort = new EpochSummary(7, Phase.READ_FLIP, Site.A, false);
    for (EpochSummary logged : List.of(READ_FLIP, SEAL, abort)) {
      for (EpochSummary stored : List.of(READ_FLIP, SEAL, abort)) {
        setEpochs(logged, stored);
        assertThatCode(recovery::checkPreconditions).doesNotThrowAnyException();
      }
    }
  }

  @Test
  void refusesALogThatLacksEpochsOutsideACutover() {
    for (EpochSummary stored :
        List.of(
            new EpochSummary(6, Phase.BACKFILL, Site.A, false),
            new EpochSummary(6, Phase.READ_FLIP, Site.A, false),
            new EpochSummary(7, Phase.DUAL_SHAPE, Site.A, false),
            new EpochSummary(7, Phase.READ_FLIP, Site.A, true))) {
      setEpochs(READ_FLIP, stored);
      assertThatThrownBy(recovery::checkPreconditions).hasMessageContaining("ends at epoch 5");
    }

    setEpochs(
        new EpochSummary(4, Phase.BACKFILL, Site.A, false),
        new EpochSummary(6, Phase.BACKFILL, Site.A, false));
    assertThatThrownBy(recovery::checkPreconditions).hasMessageContaining("ends at epoch 4");
  }

  @Test
  @ExpectedFailure("Expecting code to raise a throwable")
  void refusesALogThatLacksTheLastEpochOfAnExternalDatabase(@TempDir Path path) throws IOException {
    Topology topology =
        new Topology(
            DatabaseConfig.createExternal("empty", 1, Map.of()),
            List.of(startNode(NodeInfo.Role.CONTROL, controlReply)),
            NodeSettings.DEFAULT,
            false);
    var provider =
        new EmptyDatabaseProvider() {
          @Override
          public List<DatabaseEpoch> readDatabaseEpochs(ClusterConfig config, Site site) {
            // Epoch 6 is a rollback to backfill.
            return site == Site.A ? List.of(new DatabaseEpoch(6, true)) : List.of();
          }
        };
    recovery =
        new ControlRecovery(
            ClusterInitializer.createDirectory(path, topology, true), provider, Site.B);
    setEpochs(READ_FLIP, READ_FLIP);

    assertThatThrownBy(recovery::checkPreconditions).hasMessageContaining("ends at epoch 5");
  }

  @Test
  void refusesWhileAShardIsSilent() {
    setEpochs(SEAL, SEAL);
    storeReply.set(null);

    assertThatThrownBy(recovery::checkPreconditions).hasMessageContaining("0 of the 1 shards");
  }

  private void setEpochs(EpochSummary logged, EpochSummary stored) {
    controlReply.set(new ControlNode.LogEnd(new LogPosition(2, 30), logged));
    storeReply.set(List.of(new ControlRecovery.ShardEpoch(0, stored)));
  }

  private NodeInfo startNode(NodeInfo.Role role, AtomicReference<Object> reply) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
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
