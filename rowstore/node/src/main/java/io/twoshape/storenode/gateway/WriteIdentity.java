package io.twoshape.storenode.gateway;

import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.protocol.SessionId;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Derives the sessions of a write with an {@code Idempotency-Key}. It uses no shape, because a
 * retry can follow the shape's retirement.
 *
 * @param mutation the write, with the types of its JSON values
 */
record WriteIdentity(String idempotencyKey, String table, String shape, Mutation mutation) {
  /**
   * Returns a session that only spacing and column order do not affect. Shards store it, so it must
   * not change.
   */
  SessionId deriveLiteralSession() {
    return deriveSession(new ByteWriter(), mutation.columns().toMap());
  }

  /**
   * Returns a session that equal values share, such as 5, 5.0 and "5". It identifies the write only
   * if the values fit their columns.
   */
  SessionId deriveCanonicalSession(@Nullable String keyName) {
    Map<String, @Nullable Object> columns = mutation.columns().toMap();
    columns.replaceAll((_, value) -> value instanceof Number number ? formatNumber(number) : value);
    if (keyName != null) {
      columns.remove(keyName, mutation.key());
    }
    ByteWriter output = new ByteWriter();
    output.writeString("canonical");
    return deriveSession(output, columns);
  }

  private SessionId deriveSession(ByteWriter output, Map<String, @Nullable Object> columns) {
    List.of(mutation.kind().name(), table, mutation.key(), shape).forEach(output::writeString);
    output.writeVarLong(mutation.expectedVersion());
    if (mutation.kind() != Mutation.Kind.DELETE) {
      Row.CODEC.write(output, Row.copyOf(new TreeMap<>(columns)));
    }
    return IdempotencyKeys.deriveSession(idempotencyKey, output.toByteArray());
  }

  private static String formatNumber(Number number) {
    return number.equals(-0.0)
        ? "-0.0"
        : new BigDecimal(number.toString()).stripTrailingZeros().toPlainString();
  }
}
