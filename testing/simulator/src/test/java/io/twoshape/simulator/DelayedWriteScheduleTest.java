package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.workload.AppClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * An attempt reaches its leader after its call has ended and another client has written the row.
 */
class DelayedWriteScheduleTest extends ScriptedCluster {
  private static final String KEY = findKey(0);

  @Test
  void timedOutWriteOverwritesNoLaterWrite() {
    MessageFilter attempts = holdClientMessages();
    CompletableFuture<Result> result = startWrite(client, createPut(KEY, "status", "earlier"));
    assertThat(awaitResult(result, Result.Refused.class).code())
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);

    assertLaterWriteSurvives(attempts);
  }

  @Test
  void timedOutFirstRequestOverwritesNoLaterWrite() {
    writeRow(createPut(KEY, "status", "first"));
    AppClient newClient = harness.startClient(Site.A);
    MessageFilter attempts =
        network.hold(
            message ->
                message.from() == newClient.getProcess().getId()
                    && !(message.decodeMessage() instanceof ClientMessage.DescribeCluster));
    CompletableFuture<Result> result = startWrite(newClient, createPut(KEY, "status", "earlier"));
    assertThat(awaitResult(result, Result.Refused.class).code())
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);

    assertLaterWriteSurvives(attempts);
  }

  @Test
  void firstRequestOfAClientWithASlowClockIsRetried() {
    AppClient newClient = harness.startClient(Site.A);
    newClient.getProcess().getLoop().jumpWallClock(Duration.ofHours(-1));

    awaitResult(startWrite(newClient, createPut(KEY, "status", "slow")), Result.Written.class);
    assertThat(readRow("v1", KEY).columns().getText("status")).isEqualTo("slow");
  }

  private MessageFilter holdClientMessages() {
    writeRow(createPut(KEY, "status", "first"));
    return network.hold(message -> message.from() == client.getProcess().getId());
  }

  private void assertLaterWriteSurvives(MessageFilter attempts) {
    awaitResult(
        startWrite(harness.startClient(Site.A), createPut(KEY, "status", "later")),
        Result.Written.class);
    attempts.release();
    runMillis(100);
    assertThat(readRow("v1", KEY).columns().getText("status")).isEqualTo("later");
  }
}
