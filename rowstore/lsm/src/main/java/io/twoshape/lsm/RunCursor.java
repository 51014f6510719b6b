package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Decodes the entries after a key, from verified sections. */
final class RunCursor extends Cursor {
  private final Iterator<SectionContent> sections;
  private final byte[] afterKey;
  private final ByteSlice decoded = new ByteSlice();
  private boolean positioned;
  private EntryReader entry = new EntryReader(false, Keys.START);
  private byte[] sectionLastKey = Keys.START;
  private @Nullable SymbolTable symbols;
  private int offset;
  private int limit;

  /** Each of {@code sections} must stay valid until the next one is requested. */
  RunCursor(Iterator<SectionContent> sections, byte[] afterKey) {
    this.sections = sections;
    this.afterKey = afterKey;
  }

  @Override
  boolean advance() {
    while (offset < limit || readSection()) {
      offset = (int) entry.readHeader(offset).getEndOffset();
      entry.copyKey(sectionLastKey, resizeSlice(key, entry.getKeyLength()));
      if (positioned || key.compareUnsigned(afterKey) > 0) {
        positioned = true;
        tombstone = entry.getValueLength() < 0;
        readValue();
        return true;
      }
    }
    return false;
  }

  private void readValue() {
    if (entry.isCompressed()) {
      entry.decodeValue(symbols, resizeSlice(decoded, entry.getValueLength()));
      value.wrap(decoded.getArray(), 0, decoded.getLength());
    } else {
      ByteSlice stored = entry.getStoredValue();
      value.wrap(stored.getArray(), stored.getOffset(), stored.getLength());
    }
  }

  private boolean readSection() {
    if (!sections.hasNext()) {
      return false;
    }
    SectionContent section = sections.next();
    Section.Extent extent = section.extent();
    entry = section.createReader();
    sectionLastKey = extent.lastKey();
    offset = section.bytes().getOffset();
    limit = offset + extent.dataBytes();
    ByteSlice table = extent.isVersion2() ? new ByteSlice() : section.readTrailer().symbols();
    symbols = table.getLength() == 0 ? null : new SymbolTable(table);
    return true;
  }

  /** Returns the slice's array, whose spare bytes let the decoder write whole words. */
  private static byte[] resizeSlice(ByteSlice slice, int length) {
    byte[] array = slice.getArray();
    if (array.length < length + Long.BYTES) {
      array = new byte[length + length / 2 + Long.BYTES];
    }
    slice.wrap(array, 0, length);
    return array;
  }
}
