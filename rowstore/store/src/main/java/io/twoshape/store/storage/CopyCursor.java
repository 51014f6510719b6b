package io.twoshape.store.storage;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import java.util.Arrays;

/**
 * A copy has the tables with ids below {@code tableId}, and that table's keys up to {@code
 * lastKey}.
 */
public record CopyCursor(int tableId, byte[] lastKey) {
  public static final Codec<CopyCursor> CODEC = Codecs.derive(CopyCursor.class);
  public static final CopyCursor START = new CopyCursor(0, TableLayout.START);
  static final CopyCursor END = new CopyCursor(Integer.MAX_VALUE, TableLayout.START);

  boolean isAtEnd() {
    return !isBefore(END);
  }

  public boolean isBefore(CopyCursor other) {
    return tableId != other.tableId
        ? tableId < other.tableId
        : Arrays.compareUnsigned(lastKey, other.lastKey) < 0;
  }
}
