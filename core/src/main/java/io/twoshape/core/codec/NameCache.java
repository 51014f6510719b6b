package io.twoshape.core.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes the few names that messages repeat, usually to a String whose hash code is known. */
final class NameCache {
  private record Entry(byte[] bytes, String name) {}

  private static final int NAME_BYTES_MAX = 64;

  /** A race between threads only loses an entry. */
  private static final @Nullable Entry[] ENTRIES = new Entry[512];

  private NameCache() {}

  static String decodeName(byte[] content, int start, int end) {
    int hash = 0;
    for (int i = start; i < end; i++) {
      hash = 31 * hash + content[i];
    }
    int slot = hash & (ENTRIES.length - 1);
    Entry cached = ENTRIES[slot];
    if (cached != null
        && Arrays.equals(cached.bytes, 0, cached.bytes.length, content, start, end)) {
      return cached.name;
    }
    String name = new String(content, start, end - start, StandardCharsets.UTF_8);
    if (end - start <= NAME_BYTES_MAX) {
      ENTRIES[slot] = new Entry(Arrays.copyOfRange(content, start, end), name);
    }
    return name;
  }
}
