package io.twoshape.plan.spi;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The fields of one split text, as UTF-8 in a reusable buffer. */
public final class TextFields {
  private static final int NULL = -1;

  private final ByteWriter content = new ByteWriter();
  private final ByteSlice field = new ByteSlice();
  private final ByteSlice source = new ByteSlice();

  /** An offset into the array of {@code source}, or the complement of one into {@code content}. */
  private int[] offsets = new int[0];

  private int[] lengths = new int[0];
  private int count;

  public void add(@Nullable String text) {
    if (text == null) {
      addRange(0, NULL);
    } else {
      byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
      add(utf8, 0, utf8.length);
    }
  }

  /** Copies the bytes, unless {@code utf8} is the array of the text that is being split. */
  @SuppressWarnings("ReferenceEquality")
  public void add(byte[] utf8, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, utf8.length);
    if (utf8 == source.getArray()) {
      addRange(offset, length);
    } else {
      addRange(~content.size(), length);
      content.writeRaw(utf8, offset, length);
    }
  }

  public int getCount() {
    return count;
  }

  /** Returns a field, in a slice that the next call reuses. */
  public @Nullable ByteSlice get(int index) {
    if (lengths[index] == NULL) {
      return null;
    }
    int offset = offsets[index];
    if (offset < 0) {
      field.wrap(content.getBuffer(), ~offset, lengths[index]);
    } else {
      field.wrap(source.getArray(), offset, lengths[index]);
    }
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

  /** Removes the fields. The bytes of {@code text} must not change while the next ones are used. */
  public void reset(ByteSlice text) {
    source.wrap(text.getArray(), text.getOffset(), text.getLength());
    clear();
  }

  public void clear() {
    content.clear();
    count = 0;
  }

  private void addRange(int offset, int length) {
    if (count == lengths.length) {
      offsets = Arrays.copyOf(offsets, 2 * count + 1);
      lengths = Arrays.copyOf(lengths, offsets.length);
    }
    offsets[count] = offset;
    lengths[count++] = length;
  }
}
