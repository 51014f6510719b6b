package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.workload.AppClient;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AbandonedWriteScheduleTest extends ScriptedCluster {
  private static final String KEY = findKey(0);

  @Test
  void delayedAttemptOfACancelledWriteDoesNotOverwriteALaterWrite() {
    writeRow(createPut(KEY, "status", "old"));
    MessageFilter attempt = holdMessagesTo(waitForLeader(Site.A, 0), ClientMessage.PROTOCOL);
    AppClient.WriteCall write = client.write("v1", createPut(KEY, "status", "cancelled"), _ -> {});
    assertThat(attempt.getHeld()).hasSize(1);
    attempt.remove();
    write.cancel();

    writeRow(createPut(KEY, "status", "later"));
    attempt.release();
    runMillis(2000);

    assertThat(resumeWrite(write, Result.Refused.class).code()).isEqualTo(ErrorCode.CANCELLED);
    assertThat(readRow("v1", KEY).columns().get("status")).isEqualTo("later");
  }

  @Test
  void abortIsNoUseOfItsShape() {
    advanceTo(Phase.DUAL_SHAPE);
    writeRow(createPut(KEY, "status", "old"));
    MessageFilter attempt = holdMessagesTo(waitForLeader(Site.A, 0), ClientMessage.PROTOCOL);
    AppClient.WriteCall write = client.write("v1", createPut(KEY, "status", "cancelled"), _ -> {});
    attempt.remove();
    write.cancel();
    runMillis(3000);

    Result later =
        harness.awaitCallback(
            onResult -> client.write("v2", createPut(KEY, "status", "later"), onResult));

    assertThat(later).isInstanceOf(Result.Written.class);
    assertThat(waitForLeader(Site.A, 0).findStore().getShapeUsage())
        .filteredOn(usage -> usage.idleMillis() < 3000)
        .extracting(ShapeUsage::shape)
        .containsExactly("v2");
    assertThat(resumeWrite(write, Result.Refused.class).code()).isEqualTo(ErrorCode.CANCELLED);
  }

  @Test
  void resumedWriteGetsItsFirstAnswerAfterLaterWritesAndACutover() {
    Result.Written previous = writeRow(createPut(KEY, "status", "old"));
    MessageFilter replies = network.drop(message -> message.to() == client.getProcess().getId());
    AppClient.WriteCall write =
        client.write(
            "v1",
            new Mutation(Mutation.Kind.PATCH, KEY, Row.of("status", "once"), previous.version()),
            _ -> {});
    waitUntil(write::isResumable);
    replies.remove();
    writeRow(createPut(KEY, "status", "later"));
    advanceTo(Phase.SITE_CUTOVER);

    assertThat(resumeWrite(write, Result.Written.class))
        .isEqualTo(new Result.Written(previous.version() + 1, previous.epoch(), Site.A));
    assertThat(readRow("v1", KEY).columns().get("status")).isEqualTo("later");
  }

  @Test
  void resumedWriteAppliesIfItsAttemptWasLost() {
    Result.Written previous = writeRow(createPut(KEY, "status", "old"));
    MessageFilter attempt = holdMessagesTo(waitForLeader(Site.A, 0), ClientMessage.PROTOCOL);
    AppClient.WriteCall write = client.write("v1", createPut(KEY, "status", "resumed"), _ -> {});
    attempt.remove();
    write.cancel();

    assertThat(resumeWrite(write, Result.Written.class).version())
        .isEqualTo(previous.version() + 1);
    attempt.release();
    runMillis(100);
    assertThat(readRow("v1", KEY).version()).isEqualTo(previous.version() + 1);
  }

  private <T extends Result> T resumeWrite(AppClient.WriteCall write, Class<T> expectedType) {
    CompletableFuture<Result> result = new CompletableFuture<>();
    write.resume(result::complete);
    return awaitResult(result, expectedType);
  }
}
