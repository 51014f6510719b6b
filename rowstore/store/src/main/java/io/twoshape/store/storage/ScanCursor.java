package io.twoshape.store.storage;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;

/** The last key that a scan has visited, kept without an allocation per row. */
public final class ScanCursor {
  private final ByteWriter lastKey = new ByteWriter();

  /** Starts before the first key. */
  public ScanCursor() {}

  ScanCursor(byte[] key) {
    moveTo(ByteSlice.of(key));
  }

  public void moveTo(ByteSlice key) {
    lastKey.clear();
    lastKey.writeRaw(key.getArray(), key.getOffset(), key.getLength());
  }

  public byte[] getKey() {
    return lastKey.toByteArray();
  }
}
