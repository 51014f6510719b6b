package io.twoshape.store.serving;

import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.runtime.Peer;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import java.time.Duration;
import java.util.List;

/** Creates calls whose replies are discarded. */
final class TestCalls {
  private TestCalls() {}

  static ServerCall createWrite(int valueBytes) {
    return createWrite(0, valueBytes);
  }

  static ServerCall createWrite(int shard, int valueBytes) {
    Mutation put =
        new Mutation(
            Mutation.Kind.PUT,
            "key",
            Row.of("notes", "x".repeat(valueBytes)),
            Mutation.ANY_VERSION);
    return createCall(shard, new Operation.Write(new SessionId(1, 1), 1, 0, List.of(put)), 0, 0);
  }

  static ServerCall createCall(Operation operation) {
    return createCall(0, operation, 0, 0);
  }

  static ServerCall createCall(int shard, Operation operation, long arrivalMillis, int ageMillis) {
    return new ServerCall(
        new Peer(-1, Peer.Role.APP, "app"),
        new ClientMessage.Request(1, shard, 1, "orders", "v1", 0, operation, null, ageMillis),
        Duration.ofMillis(arrivalMillis).toNanos(),
        new ServerCall.Origin() {
          @Override
          public void sendReply(ServerCall call, Result result) {}

          @Override
          public void restartAfterPrefetch(ServerCall call) {}
        });
  }
}
