package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.Checksums;

/**
 * A section in memory. Its bytes depend on nothing but its extent, and not on the extent's
 * position, so they are valid in any file of any store.
 */
record SectionContent(Section.Extent extent, ByteSlice bytes) {
  /** The trailer of format version 2 is not checked: it has only the index, and is never moved. */
  boolean isIntact() {
    return bytes.getLength() == extent.computeBytes()
        && Checksums.computeCrc32c(bytes.getArray(), bytes.getOffset(), extent.dataBytes())
            == extent.checksum()
        && (extent.isVersion2()
            || readTrailerEntry()
                .isIntact(EntryFormat.computeSalt(extent.salt(), extent.dataBytes())));
  }

  byte[] readFirstKey() {
    EntryReader entry = createReader().readHeader(bytes.getOffset());
    byte[] key = new byte[entry.getKeyLength()];
    entry.copyKey(extent.lastKey(), key);
    return key;
  }

  SectionTrailer readTrailer() {
    return SectionTrailer.parse(readTrailerEntry(), extent.entryCount());
  }

  EntryReader createReader() {
    return new EntryReader(extent.isVersion2(), bytes.getArray());
  }

  private EntryReader readTrailerEntry() {
    return createReader().readHeader(bytes.getOffset() + extent.dataBytes());
  }
}
