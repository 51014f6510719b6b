package io.twoshape.plan.spi;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The fields of one split text, as UTF-8 in a reusable buffer. */
public final class TextFields {
  private static final int NULL = -1;

  private final ByteWriter content = new ByteWriter();
  private final ByteSlice field = new ByteSlice();
  private int[] offsets = new int[0];
  private int[] lengths = new int[0];
  private int count;

  public void add(@Nullable String text) {
    if (text == null) {
      addLength(NULL);
    } else {
      byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
      add(utf8, 0, utf8.length);
    }
  }

  public void add(byte[] utf8, int offset, int length) {
    addLength(length);
    content.writeRaw(utf8, offset, length);
  }

  public int getCount() {
    return count;
  }

  /** Returns a field, in a slice that the next call reuses. */
  public @Nullable ByteSlice get(int index) {
    if (lengths[index] == NULL) {
      return null;
    }
    field.wrap(content.getBuffer(), offsets[index], lengths[index]);
    return field;
  }

  /** Returns whether some field is not null. */
  public boolean hasText() {
    for (int i = 0; i < count; i++) {
      if (lengths[i] != NULL) {
        return true;
      }
    }
    return false;
  }

  public @Nullable String[] toStrings() {
    @Nullable String[] strings = new String[count];
    for (int i = 0; i < count; i++) {
      ByteSlice text = get(i);
      strings[i] = text == null ? null : text.decodeUtf8();
    }
    return strings;
  }

  public void clear() {
    content.clear();
    count = 0;
  }

  private void addLength(int length) {
    if (count == lengths.length) {
      offsets = Arrays.copyOf(offsets, 2 * count + 1);
      lengths = Arrays.copyOf(lengths, offsets.length);
    }
    offsets[count] = content.size();
    lengths[count++] = length;
  }
}
