package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.protocol.Result;
import io.twoshape.simulator.workload.AppClient;
import io.twoshape.store.state.ShardChange;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One wrong clock must not get the writes of other clients refused. */
final class ClockSkewScheduleTest extends ScriptedCluster {
  private static final String KEY = findKey(0);

  /** Several times what the session table holds. */
  private static final int SESSION_COUNT = 400;

  private final AppClient fastClient = harness.startClient(Site.A);

  @BeforeEach
  void advanceClock() {
    fastClient.getProcess().getLoop().jumpWallClock(Duration.ofSeconds(20));
  }

  @Test
  void evictionSkipsASessionFromTheFuture() {
    assertThat(writeInNewSessions(fastClient, 1)).hasOnlyElementsOfType(Result.Written.class);

    assertThat(writeInNewSessions(client, SESSION_COUNT))
        .hasOnlyElementsOfType(Result.Written.class);
    assertThat(listChanges(0, ShardChange.ExpireSessions.class)).isNotEmpty();
  }

  @Test
  void sessionsFromTheFutureCannotFillTheTable() {
    assertThat(writeInNewSessions(fastClient, SESSION_COUNT).getLast())
        .isInstanceOfSatisfying(
            Result.Refused.class,
            refused -> assertThat(refused.message()).contains("ahead of the store node's clock"));

    assertThat(writeInNewSessions(client, SESSION_COUNT))
        .hasOnlyElementsOfType(Result.Written.class);
  }

  @Test
  void quotaSurvivesAFailoverAndIsReleasedOverTime() {
    writeInNewSessions(fastClient, SESSION_COUNT);
    waitForLeader(Site.A, 0).losePower();
    writeRow(createPut(KEY, "status", "after the election"));
    assertThat(writeInNewSessions(fastClient, 1)).hasOnlyElementsOfType(Result.Refused.class);

    runMillis(20_000);

    assertThat(writeInNewSessions(fastClient, 1)).hasOnlyElementsOfType(Result.Written.class);
  }

  @Test
  void fastClockOfTheLeaderExpiresNoOtherSession() {
    waitForLeader(Site.A, 0).getProcess().getLoop().jumpWallClock(Duration.ofHours(3));
    fastClient.getProcess().getLoop().jumpWallClock(Duration.ofHours(2));
    runMillis(2_000);
    writeInNewSessions(fastClient, SESSION_COUNT);

    assertThat(writeInNewSessions(client, SESSION_COUNT))
        .hasOnlyElementsOfType(Result.Written.class);
  }

  @Test
  void slowClockOfTheLeaderRefusesNoSession() {
    waitForLeader(Site.A, 0).getProcess().getLoop().jumpWallClock(Duration.ofHours(-3));
    runMillis(2_000);

    assertThat(writeInNewSessions(client, SESSION_COUNT))
        .hasOnlyElementsOfType(Result.Written.class);
  }

  @Test
  void correctedClocksOfAWholeSiteExpireNoNewSession() {
    assertWritableAfterCorrection(Site.A);
  }

  @Test
  @ExpectedFailure("the request id has expired")
  void correctedClocksOfBothSitesExpireNoNewSession() {
    assertWritableAfterCorrection(Site.values());
  }

  @Test
  void stepOfBothSitesIsFollowed() {
    jumpStoreClocks(Duration.ofSeconds(20), Site.values());

    assertThat(writeInNewSessions(fastClient, SESSION_COUNT))
        .hasOnlyElementsOfType(Result.Written.class);
  }

  @Test
  void slowClocksOfTheOtherSiteRefuseNoSession() {
    jumpStoreClocks(Duration.ofHours(-3), Site.B);

    assertThat(writeInNewSessions(client, SESSION_COUNT))
        .hasOnlyElementsOfType(Result.Written.class);
  }

  @Test
  void correctionIsFollowedWhileTheOtherSiteStaysSlow() {
    jumpStoreClocks(Duration.ofMinutes(-2), Site.values());
    jumpStoreClocks(Duration.ofMinutes(2), Site.A);

    assertThat(writeInNewSessions(client, SESSION_COUNT))
        .hasOnlyElementsOfType(Result.Written.class);
  }

  private void assertWritableAfterCorrection(Site... sites) {
    jumpStoreClocks(Duration.ofSeconds(20), sites);
    writeInNewSessions(fastClient, SESSION_COUNT);
    jumpStoreClocks(Duration.ofSeconds(-20), sites);

    assertThat(writeInNewSessions(client, 1)).hasOnlyElementsOfType(Result.Written.class);
  }

  private void jumpStoreClocks(Duration offset, Site... sites) {
    runMillis(2_000);
    for (Site site : sites) {
      getStoreNodes(site).forEach(node -> node.getProcess().getLoop().jumpWallClock(offset));
    }
    runMillis(2_000);
  }

  /** Sends each write in a session of its own, as an HTTP client with idempotency keys does. */
  private List<Result> writeInNewSessions(AppClient writer, int count) {

    return Stream.generate(
            () ->
                harness.<Result>awaitCallback(
                    onResult ->
                        writer.probeWrite(
                            waitForLeader(Site.A, 0),
                            getEpoch().number(),
                            "v1",
                            createPut(KEY, "status", "new"),
                            onResult)))
        .limit(count)
        .toList();
  }
}
