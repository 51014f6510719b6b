package io.twoshape.client.routing;

import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.protocol.Operation;

/**
 * A write that was sent, and whose call ended without a final answer. It holds the request id, so
 * any router of the same cluster can {@linkplain RequestRouter#resumeWrite resume} it.
 */
public record AbandonedWrite(
    String table, String shape, long shapeDefinitionId, int shard, Operation.Write operation) {

  /** Returns the request that aborts this write. It needs no column values. */
  AbandonedWrite toAbort() {
    return new AbandonedWrite(
        table,
        shape,
        shapeDefinitionId,
        shard,
        new Operation.Write(
            operation.session(),
            operation.sequence(),
            operation.completedBelow(),
            operation.mutations().stream().map(AbandonedWrite::removeColumns).toList(),
            true));
  }

  private static Mutation removeColumns(Mutation mutation) {
    return new Mutation(mutation.kind(), mutation.key(), Row.EMPTY, mutation.expectedVersion());
  }
}
