package io.twoshape.client.routing;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.row.Bytes;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.rpc.message.ClientNames;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a request that the wire cannot carry unchanged. A node would answer an oversized frame by
 * closing the connection, which other calls share.
 */
final class RequestValidator {
  private static final int NAME_LENGTH_MAX = 255;

  /** Leaves room in the frame for three names and the fixed fields. */
  private static final int MUTATION_BYTES_MAX = Limits.REQUEST_BYTES_MAX - 4096;

  /** An upper bound for a type byte with a length prefix or a number. */
  private static final int FIELD_OVERHEAD_BYTES = 11;

  private static final Codec<List<Mutation>> MUTATIONS_CODEC =
      Codecs.createListCodec(Codecs.derive(Mutation.class));

  private RequestValidator() {}

  static void validateNames(Call call) {
    String shape = call.shape;
    if (call.table.length() > NAME_LENGTH_MAX
        || (shape != null && shape.length() > NAME_LENGTH_MAX)) {
      throw new RefusalException(
          ErrorCode.BAD_REQUEST,
          "table or shape is longer than " + NAME_LENGTH_MAX + " characters");
    }
    String callerName = call.options.callerName();
    if (callerName != null && !ClientNames.isValid(callerName)) {
      throw new RefusalException(ErrorCode.BAD_REQUEST, ClientNames.RULE);
    }
  }

  static void validateKey(String key) {
    if (hasUnpairedSurrogate(key)) {
      throw new RefusalException(ErrorCode.BAD_REQUEST, "key contains an unpaired surrogate");
    }
    if (estimateBytes(key) > Limits.KEY_BYTES_MAX) {
      checkLimit("key", key.getBytes(StandardCharsets.UTF_8).length, "bytes", Limits.KEY_BYTES_MAX);
    }
  }

  static void validateMutations(List<Mutation> mutations) {
    if (mutations.isEmpty()) {
      throw new RefusalException(ErrorCode.BAD_REQUEST, "mutations is empty");
    }
    checkLimit("batch", mutations.size(), "rows", Limits.BATCH_ROW_COUNT_MAX);
    long estimatedBytes = 0;
    for (Mutation mutation : mutations) {
      validateKey(mutation.key());
      Row row = mutation.columns();
      checkLimit("row", row.size(), "columns", Limits.COLUMN_COUNT_MAX);
      estimatedBytes += estimateBytes(mutation.key()) + 2 * FIELD_OVERHEAD_BYTES;
      for (int i = 0; i < row.size(); i++) {
        validateValue(row.getName(i), row.getValue(i));
        estimatedBytes += estimateBytes(row.getName(i)) + estimateBytes(row.getValue(i));
      }
    }
    // The estimate saves ordinary writes a second encoding.
    if (estimatedBytes > MUTATION_BYTES_MAX) {
      checkLimit("write", MUTATIONS_CODEC.encode(mutations).length, "bytes", MUTATION_BYTES_MAX);
    }
  }

  private static void validateValue(String column, @Nullable Object value) {
    if (value instanceof String text) {
      if (hasUnpairedSurrogate(text)) {
        throw new RefusalException(
            ErrorCode.BAD_REQUEST, "column '" + column + "' contains an unpaired surrogate");
      }
    } else if (!(value == null
        || value instanceof Long
        || value instanceof Double
        || value instanceof Boolean
        || value instanceof Bytes)) {
      throw new RefusalException(
          ErrorCode.BAD_REQUEST,
          "column '"
              + column
              + "' has type "
              + value.getClass().getTypeName()
              + "; expected String, Long, Double, Boolean or Bytes");
    }
  }

  /** Returns an upper bound for the encoded size of {@code value}. */
  private static long estimateBytes(@Nullable Object value) {
    if (value instanceof String text) {
      return FIELD_OVERHEAD_BYTES + 3L * text.length();
    }
    return FIELD_OVERHEAD_BYTES + (value instanceof Bytes bytes ? bytes.toByteArray().length : 0L);
  }

  // UTF-8 encoding would silently replace one with a question mark.
  private static boolean hasUnpairedSurrogate(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        return !StandardCharsets.UTF_8.newEncoder().canEncode(text);
      }
    }
    return false;
  }

  private static void checkLimit(String subject, int actual, String unit, int limit) {
    if (actual > limit) {
      throw new RefusalException(
          ErrorCode.TOO_LARGE, subject + " has " + actual + " " + unit + "; the limit is " + limit);
    }
  }
}
