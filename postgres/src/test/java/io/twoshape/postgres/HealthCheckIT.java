package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.CUTOVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.health.HealthCheckServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class HealthCheckIT {
  @AutoClose private final TestServer serverB = TestServer.create();
  @AutoClose private final HttpClient client = HttpClient.newHttpClient();
  private final DrivenShard shard = new DrivenShard(TestServer.getShared(Site.A), serverB);
  private final MoveFixture move = new MoveFixture(shard);
  private final HealthCheckServer server =
      new HealthCheckServer(
          List.of(shard.shard), new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

  HealthCheckIT() throws Exception {
    shard.createTables(MoveFixture.NOTES);
  }

  @AfterEach
  void closeShard() {
    server.close();
    shard.close();
  }

  @Test
  void onlyTheOpenSiteIsHealthy() throws Exception {
    awaitStatuses(200, 503);
    assertThat(getStatus("/primary/1/a")).isEqualTo(404);
    move.prepareCutover();
    awaitStatuses(200, 503);
    shard.applyTransition(CUTOVER);
    awaitStatuses(503, 503);
    shard.applyTransition(new Transition.Abort());
    awaitStatuses(200, 503);
    shard.advanceTo(Phase.SITE_CUTOVER);
    awaitStatuses(503, 200);
    shard.rollBackTo(Phase.READ_FLIP);
    move.endTerm();
    awaitStatuses(200, 503);
  }

  @Test
  void neitherAnOutdatedCopyNorAnUnconfirmedPrimaryIsHealthy() throws Exception {
    move.prepareCutover();
    // Site A then has the state that a restore from this time would give it.
    String restore =
        "UPDATE twoshape.control SET is_serving = true, epoch = " + shard.getEpoch().number();
    shard.advanceTo(Phase.SITE_CUTOVER);
    awaitStatuses(503, 200);
    move.endTerm();
    move.runSql(Site.A, "twoshape", restore + "; SELECT twoshape.set_fence(true); NOTIFY twoshape");
    serverB.crash();
    awaitStatuses(503, 503);
    serverB.start();
    shard.waitUntil(
        () ->
            !shard
                .queryAsAdmin(
                    Site.B,
                    "SELECT 1 FROM pg_stat_activity WHERE application_name = 'twoshape health check' AND state = 'idle' AND query ~ 'timeline'")
                .isEmpty());
    assertThat(List.of(getStatus("/primary/0/a"), getStatus("/primary/0/b"))).containsOnly(503);
    shard.startNextTerm();
    awaitStatuses(503, 200);
  }

  private void awaitStatuses(int expectedAtA, int expectedAtB) {
    shard.waitUntil(
        () -> getStatus("/primary/0/a") == expectedAtA && getStatus("/primary/0/b") == expectedAtB);
  }

  private int getStatus(String path) throws IOException, InterruptedException {
    URI uri = URI.create("http://127.0.0.1:" + server.getPort() + path);
    return client
        .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }
}
