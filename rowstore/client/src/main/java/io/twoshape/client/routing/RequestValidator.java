package io.twoshape.client.routing;

import io.netty.buffer.ByteBufUtil;
import io.twoshape.core.codec.Utf8;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.rpc.transport.ClientNames;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a request that the wire cannot carry unchanged. A node would answer an oversized frame by
 * closing the connection, which other calls share.
 */
public final class RequestValidator {
  private static final int NAME_LENGTH_MAX = 255;

  /** Leaves room in the frame for three names and the fixed fields. */
  private static final int MUTATION_BYTES_MAX = Limits.REQUEST_BYTES_MAX - 4096;

  /** An upper bound for a mutation's kind, version, key length and column count. */
  private static final int MUTATION_OVERHEAD_BYTES = 16;

  private RequestValidator() {}

  static void validateNames(String table, @Nullable String shape, @Nullable String callerName) {
    if (table.length() > NAME_LENGTH_MAX || (shape != null && shape.length() > NAME_LENGTH_MAX)) {
      throw new RefusalException(
          ErrorCode.BAD_REQUEST,
          "table or shape is longer than " + NAME_LENGTH_MAX + " characters");
    }
    if (callerName != null && !ClientNames.isValid(callerName)) {
      throw new RefusalException(ErrorCode.BAD_REQUEST, ClientNames.RULE);
    }
  }

  static void validateKey(String key) {
    if (Utf8.hasUnpairedSurrogate(key)) {
      throw new RefusalException(ErrorCode.BAD_REQUEST, "key contains an unpaired surrogate");
    }
    checkLimit("key", ByteBufUtil.utf8Bytes(key), "bytes", Limits.KEY_BYTES_MAX);
  }

  /** Validates one write, and returns it with its rows in their wire form. */
  static List<Mutation> encodeMutations(List<Mutation> mutations) {
    if (mutations.isEmpty()) {
      throw new RefusalException(ErrorCode.BAD_REQUEST, "mutations is empty");
    }
    checkLimit("batch", mutations.size(), "rows", Limits.BATCH_ROW_COUNT_MAX);
    List<Mutation> encodedMutations = new ArrayList<>(mutations.size());
    long totalBytes = 0;
    for (Mutation mutation : mutations) {
      validateKey(mutation.key());
      Mutation encoded = encodeMutation(mutation);
      encodedMutations.add(encoded);
      totalBytes += measureBytes(encoded);
    }
    checkLimit("write", totalBytes, "bytes", MUTATION_BYTES_MAX);
    return encodedMutations;
  }

  /**
   * Validates the row of {@code mutation} and converts it to its wire form, or throws a {@link
   * RefusalException}. A bulk writer calls it on its own threads, which relieves the event loop.
   */
  public static Mutation encodeMutation(Mutation mutation) {
    Row row = mutation.columns();
    if (row.isEncoded()) {
      return mutation;
    }
    return new Mutation(mutation.kind(), mutation.key(), row.encode(), mutation.expectedVersion());
  }

  /** Returns a close upper bound for the size of {@code mutation} in a request. */
  public static int measureBytes(Mutation mutation) {
    return MUTATION_OVERHEAD_BYTES
        + ByteBufUtil.utf8Bytes(mutation.key())
        + mutation.columns().measureEncodedBytes();
  }

  private static void checkLimit(String subject, long actual, String unit, int limit) {
    if (actual > limit) {
      throw new RefusalException(
          ErrorCode.TOO_LARGE, subject + " has " + actual + " " + unit + "; the limit is " + limit);
    }
  }
}
