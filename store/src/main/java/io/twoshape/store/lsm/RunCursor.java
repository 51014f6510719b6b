package io.twoshape.store.lsm;

import java.util.Iterator;
import java.util.List;

/** Reads the entries after a key, one verified section at a time. */
final class RunCursor extends Cursor {
  private final RunFile file;
  private final Iterator<Section> sections;
  private final byte[] afterKey;
  private boolean positioned;
  private byte[] buffer = new byte[0];

  private int offset;
  private int limit;

  RunCursor(RunFile file, List<Section> sections, byte[] afterKey) {
    this.file = file;
    this.sections = sections.iterator();
    this.afterKey = afterKey;
  }

  @Override
  boolean advance() {
    while (offset < limit || readSection()) {
      decodeEntry();
      if (positioned || key.compareUnsigned(afterKey) > 0) {
        positioned = true;
        return true;
      }
    }
    return false;
  }

  private boolean readSection() {
    if (!sections.hasNext()) {
      return false;
    }
    Section.Extent extent = sections.next().getExtent();

    offset = 0;
    limit = extent.dataBytes();
    if (buffer.length < limit) {
      // Sections differ slightly in size.
      buffer = new byte[limit + limit / 16];
    }
    file.readSection(extent, buffer);
    return true;
  }

  private void decodeEntry() {

    int keyLength = EntryFormat.readKeyLength(buffer, offset);
    int valueLength = EntryFormat.readValueLength(buffer, offset);
    key.wrap(buffer, offset + EntryFormat.HEADER_BYTES, keyLength);
    value.wrap(buffer, offset + EntryFormat.HEADER_BYTES + keyLength, Math.max(0, valueLength));
    tombstone = valueLength < 0;
    offset = value.getOffset() + value.getLength();
  }
}
