package io.twoshape.store.serving;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import io.twoshape.store.shard.LeaderLog;
import io.twoshape.store.shard.MedianClock;
import io.twoshape.store.shard.StoreSettings;
import io.twoshape.store.shard.TestShard;
import io.twoshape.store.state.ShardChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends requests to a leader that has committed epoch 1. */
final class RequestGateTest implements ServerCall.Origin {
  private static final int HEAP_BYTES = 1 << 20;
  private static final Operation READ = new Operation.Get("key");
  private static final Operation WRITE =
      new Operation.Write(
          new SessionId(1, 1),
          1,
          0,
          List.of(new Mutation(Mutation.Kind.PUT, "key", Row.of("a", "x"), Mutation.ANY_VERSION)));

  private final TestShard shard = new TestShard();
  private final Network network = shard.process.getNetwork();
  private boolean sessionPressure;
  private final RequestGate gate =
      new RequestGate(
          shard.context,
          shard.loop,
          network,
          StoreSettings.forHardware(HEAP_BYTES, 4, 4),
          new MedianClock(shard.context.self(), shard.loop, network, shard.context.shardMaps()),
          () -> sessionPressure,
          shard,
          shard.log,
          new DeferredCalls(shard.loop));
  private final List<Result> results = new ArrayList<>();

  RequestGateTest() {
    shard.proposeEpoch(false);
    shard.commitChanges();
  }

  @Test
  void repliesToAWriteOnlyAfterItCommits() {
    sendRequest(1, WRITE);
    assertThat(results).isEmpty();

    commitChanges();
    assertThat(results).singleElement().isInstanceOf(Result.Written.class);
  }

  @Test
  void refusesAStaleWriteOnlyAfterTheNewerEpochCommits() {
    shard.proposeEpoch(false);
    sendRequest(1, WRITE);
    assertThat(results).isEmpty();

    commitChanges();
    assertRetry(ErrorCode.STALE_EPOCH);
  }

  @Test
  void retryGetsItsFirstResultAfterASeal() {
    sendRequest(1, WRITE);
    shard.proposeEpoch(true);
    commitChanges();
    sendRequest(1, WRITE);

    assertThat(results)
        .hasSize(2)
        .containsOnly(results.getFirst())
        .hasOnlyElementsOfType(Result.Written.class);
  }

  @Test
  void fetchesANewerEpochAndDefersTheWriteUntilItArrives() {
    sendRequest(2, WRITE);
    commitChanges();
    assertThat(results).isEmpty();
    assertThat(shard.fetchCount).isPositive();

    shard.proposeEpoch(false);
    commitChanges();
    shard.commitChanges();
    assertThat(((Result.Written) results.getFirst()).epoch()).isEqualTo(2);
  }

  @Test
  void deferredCallExpiresAfterOneSecond() {
    sendRequest(2, READ);
    shard.world.runFor(Duration.ofMillis(900));
    gate.expireDeferredCalls();
    shard.world.runFor(Duration.ofMillis(200));
    assertThat(results).isEmpty();

    gate.expireDeferredCalls();
    assertRetry(ErrorCode.EPOCH_AHEAD);
  }

  @Test
  void refusesAReadIfASealCommitsBeforeItsConfirmation() {
    sendRequest(1, READ);
    shard.proposeEpoch(true);
    commitChanges();
    shard.unconfirmedReads.getFirst().accept(true);

    assertRetry(ErrorCode.SEALED);
  }

  @Test
  void redirectsAReadWhoseConfirmationFails() {
    sendRequest(1, READ);
    shard.unconfirmedReads.getFirst().accept(false);

    assertRetry(ErrorCode.NOT_LEADER);
  }

  @Test
  void defersWritesWithoutAnAnnouncedEpochAndRedirectsThemOnClose() {
    shard.announcedEpoch = Epoch.INITIAL;
    sendRequest(1, WRITE);
    assertThat(shard.commitChanges()).isEmpty();

    gate.close();
    assertRetry(ErrorCode.NOT_LEADER);
  }

  @Override
  public void sendReply(ServerCall call, Result result) {
    results.add(result);
  }

  @Override
  public void restartAfterPrefetch(ServerCall call) {
    gate.handleCall(call.markPrefetched());
  }

  private void sendRequest(long epoch, Operation operation) {
    gate.handleCall(
        new ServerCall(
            new Peer(-1, Peer.Role.APP, "app"),
            new ClientMessage.Request(1, 0, epoch, "t", "v1", 0, operation, null, 0),
            shard.loop.nanoTime(),
            this));
  }

  private void commitChanges() {
    shard.commitChanges();
    gate.releaseDeferredCalls();
    shard.world.runFor(Duration.ofMillis(10));
  }

  private void assertRetry(ErrorCode expectedCode) {
    shard.world.runFor(Duration.ofMillis(10));
    assertThat(results).containsExactly(new Result.Retry(expectedCode, TestShard.LEADER_ID));
  }

  @Test
  void aWriteGetsTheAnswerOfItsAliasSession() {
    Operation.Write first = (Operation.Write) WRITE;
    Operation retry =
        new Operation.Write(new SessionId(1, 2), 1, 0, first.mutations(), false, first.session());
    sendRequest(1, first);
    sendRequest(1, retry);
    commitChanges();
    sendRequest(1, retry);

    assertThat(results).hasSize(3).containsOnly(results.getFirst());
  }

  @Test
  void busyShardOfASmallNodeRemembersAKeyForTheDefaultTimeout() {
    IntFunction<Operation> createWrite =
        index ->
            new Operation.Write(
                new SessionId(shard.loop.currentTimeMillis(), index),
                1,
                1,
                ((Operation.Write) WRITE).mutations());
    shard.world.runFor(Duration.ofSeconds(3));
    Operation first = createWrite.apply(0);
    long sentNanos = shard.loop.nanoTime();
    sendRequest(1, first);
    sendWrites(8000, createWrite);
    while (!shard.loop.hasElapsed(Duration.ofSeconds(9), sentNanos)) {
      shard.world.runFor(Duration.ofMillis(100));
      sendWrites(1, createWrite);
    }

    sendWrites(1, _ -> first);

    assertThat(results.getLast()).as("answer to the retry").isEqualTo(results.getFirst());
  }

  @Test
  void sessionsStayWithinTheirShareOfTheHeapAndABusyOneSurvives() {
    sessionPressure = true;
    List<Mutation> mutations = ((Operation.Write) WRITE).mutations();
    long startMillis = shard.loop.currentTimeMillis();
    sendRequest(1, new Operation.Write(new SessionId(startMillis + 3_600_000, 0), 1, 1, mutations));
    for (int index = 1; index <= 8000; index++) {
      sendRequest(
          1,
          new Operation.Write(
              new SessionId(shard.loop.currentTimeMillis(), index), 1, 1, mutations));
      sendRequest(1, new Operation.Write(new SessionId(startMillis, 0), index, index, mutations));
      commitChanges();
    }
    commitChanges();

    assertThat(shard.context.state().getSessions().estimateBytes()).isLessThan(HEAP_BYTES / 5);
    assertThat(results).hasSize(16_001).hasOnlyElementsOfType(Result.Written.class);
  }

  @Test
  void sessionsThatTheOtherSiteEvictedAreNotEvictedAgain() {
    sessionPressure = true;
    IntFunction<Operation> createWrite =
        index ->
            new Operation.Write(
                new SessionId(shard.loop.currentTimeMillis(), index),
                1,
                1,
                ((Operation.Write) WRITE).mutations());
    sendWrites(4000, createWrite);
    shard.world.runFor(Duration.ofSeconds(5));
    sendWrites(1, createWrite);

    shard.proposeEpoch(true);
    shard.log.append(
        new ShardChange.ExpireSessions(
            shard.context.state().getSessions().selectOldestSessions(1000)));
    shard.proposeEpoch(false);
    commitChanges();
    shard.world.runFor(Duration.ofSeconds(5));
    sendRequest(3, createWrite.apply(0));
    shard.world.runFor(Duration.ofMillis(10));

    assertThat(shard.commitChanges())
        .map(LeaderLog.Entry::change)
        .singleElement()
        .isInstanceOf(ShardChange.Write.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4000})
  void longRefusalsFromTheFutureExpireNoOtherSession(int sessionCount) {
    List<Mutation> invalid =
        List.of(
            new Mutation(
                Mutation.Kind.PUT, "key", Row.of("x".repeat(300), 1), Mutation.ANY_VERSION));
    long futureMillis = shard.loop.currentTimeMillis() + 3_600_000;
    sendWrites(
        4000,
        index ->
            new Operation.Write(
                new SessionId(futureMillis, index % sessionCount), index, 1, invalid));
    results.clear();
    sendWrites(
        80_000,
        index ->
            new Operation.Write(
                new SessionId(shard.loop.currentTimeMillis(), index),
                1,
                1,
                ((Operation.Write) WRITE).mutations()));

    assertThat(results.stream().filter(Result.Written.class::isInstance).count()).isEqualTo(80_000);
  }

  private void sendWrites(int count, IntFunction<Operation> createWrite) {
    for (int index = 1; index <= count; index++) {
      sendRequest(1, createWrite.apply(index));
      if (index % 200 == 0) {
        commitChanges();
      }
    }
    commitChanges();
  }
}
