package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.plan.RecordMappers;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.store.control.ControlMessage;
import io.twoshape.store.state.ShardChange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A write that is large enough for its records to be built off the event loop. */
class BatchScheduleTest extends ScriptedCluster {
  private static final String ADDRESS = "7 Elm Ave, Boston, MA 02108";
  private static final List<String> KEYS = listKeys(0, "b", 0, 20);
  private static final List<Mutation> PUTS =
      KEYS.stream().map(key -> createPut(key, "address", ADDRESS)).toList();

  @ParameterizedTest
  @EnumSource(names = {"BASELINE", "EXPAND", "DUAL_SHAPE", "READ_FLIP", "SITE_CUTOVER"})
  void insertsAndReplacesRowsAtOneVersion(Phase phase) {
    writeRow(createPut(KEYS.getFirst(), "status", "replaced"));
    if (phase != Phase.BASELINE) {
      advanceTo(phase);
    }
    long version = awaitResult(startBatch(PUTS), Result.Written.class).version();

    for (String key : KEYS) {
      assertThat(readRow("v1", key))
          .extracting(Result.Found::version, Result.Found::shape, Result.Found::columns)
          .containsExactly(version, "v1", Row.of("address", ADDRESS));
    }
  }

  @Test
  void unchangedSourceColumnKeepsTheFieldsOfTheTargetShape() {
    advanceTo(Phase.DUAL_SHAPE);
    String key = KEYS.getFirst();
    CompletableFuture<Result> result = new CompletableFuture<>();
    client.write("v2", createPut(key, "city", "Boston"), result::complete);
    awaitResult(result, Result.Written.class);
    Row expected = readRow("v2", key).columns();
    Row source = readRow("v1", key).columns();

    awaitResult(
        startBatch(
            replaceFirst(new Mutation(Mutation.Kind.PUT, key, source, Mutation.ANY_VERSION))),
        Result.Written.class);

    assertThat(readRow("v2", key).columns()).isEqualTo(expected);
  }

  @Test
  void recordsBuiltForAnEarlierEpochAreBuiltAgain() {
    int leaderId = waitForLeader(Site.A, 0).getId();
    MessageFilter orders =
        network.hold(
            message ->
                message.to() == leaderId
                    && message.protocol().equals(ControlMessage.PROTOCOL)
                    && getEpoch().phase() == Phase.EXPAND);
    harness.submitCommand(Shipments.createStart(0));
    waitUntil(() -> getShardEpoch(Site.A, 1).phase() == Phase.EXPAND);
    writeRow(createPut(findKey(1), "status", "announces the epoch"));
    CompletableFuture<Result> result = startBatch(PUTS);
    runMillis(50);
    assertThat(getShardEpoch(Site.A, 0).phase()).isEqualTo(Phase.BASELINE);
    orders.release();
    long version = awaitResult(result, Result.Written.class).version();

    RecordMapper mapper = RecordMappers.create(getEpoch().tables().getFirst());
    assertThat(listBatches().getFirst().rows().getFirst().getRecordArray())
        .isEqualTo(mapper.put(null, "v1", Row.of("address", ADDRESS), version));
  }

  @Test
  void conditionSeesAWriteThatOvertakesTheBatch() {
    String key = KEYS.getFirst();
    writeRow(createPut(key, "status", "old"));
    Runnable release = holdPool(Site.A, EventLoop.Pool.PREFETCH);
    CompletableFuture<Result> result =
        startBatch(replaceFirst(new Mutation(Mutation.Kind.PUT, key, Row.EMPTY, Mutation.ABSENT)));
    runMillis(10);
    long deleteVersion = writeRow(createDelete(key)).version();
    release.run();

    assertThat(awaitResult(result, Result.Written.class).version()).isEqualTo(deleteVersion + 1);
    assertThat(listBatches().getFirst().rowCountDelta()).isEqualTo(KEYS.size());
  }

  @Test
  void attemptsThatArePreparedTogetherApplyOnce() {
    Runnable release = holdPool(Site.A, EventLoop.Pool.PREFETCH);
    List<Operation> attempts = new ArrayList<>();
    MessageFilter observer =
        network.observe(
            message -> {
              if (message.decodeMessage() instanceof ClientMessage.Request request
                  && request.operation() instanceof Operation.Write write) {
                attempts.add(write);
              }
            });
    CompletableFuture<Result> result = startBatch(PUTS);
    waitUntil(() -> attempts.size() > 1);
    runMillis(10);
    observer.remove();
    assertThat(result).isNotDone();
    release.run();

    awaitResult(result, Result.Written.class);
    runMillis(100);
    assertThat(listBatches()).hasSize(1);
  }

  @Test
  void invalidRowRefusesTheWholeBatch() {
    List<Mutation> mutations = replaceFirst(createPut(KEYS.getFirst(), "status", 1)).reversed();

    assertThat(awaitResult(startBatch(mutations), Result.Refused.class).message())
        .contains("'status' must be text");
    assertThat(listBatches()).isEmpty();
  }

  private static List<Mutation> replaceFirst(Mutation mutation) {
    List<Mutation> mutations = new ArrayList<>(PUTS);
    mutations.set(0, mutation);
    return mutations;
  }

  private CompletableFuture<Result> startBatch(List<Mutation> mutations) {
    CompletableFuture<Result> result = new CompletableFuture<>();
    client.writeBatch("v1", mutations, result::complete);
    return result;
  }

  private List<ShardChange.Write> listBatches() {
    return listChanges(0, ShardChange.Write.class).stream()
        .filter(write -> write.rows().size() > 1)
        .toList();
  }
}
