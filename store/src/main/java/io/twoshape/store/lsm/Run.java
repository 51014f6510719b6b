package io.twoshape.store.lsm;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable, nonempty sequence of entries in key order: sections of one file. */
final class Run {
  private final RunFile file;
  private final Section[] sections;
  private final SectionLocator locator;
  private final long dataBytes;
  private final long entryCount;
  private final long tombstoneCount;

  Run(RunFile file, List<Section> sections) {
    this.file = file;
    this.sections = sections.toArray(Section[]::new);
    locator = new SectionLocator(this.sections);
    List<Section.Extent> extents = listExtents();
    dataBytes = extents.stream().mapToLong(Section.Extent::dataBytes).sum();
    entryCount = extents.stream().mapToLong(Section.Extent::entryCount).sum();
    tombstoneCount = extents.stream().mapToLong(Section.Extent::tombstoneCount).sum();
  }

  /** Returns the key's value, {@link StoreVersion#TOMBSTONE}, or null if it has no entry. */
  byte @Nullable [] findValue(byte[] key, long hash) {
    int index = locator.findIndex(key);
    return index == sections.length ? null : sections[index].findValue(key, hash);
  }

  Cursor openCursor(byte[] afterKey) {
    return new RunCursor(
        file, listSections().subList(locator.findIndex(afterKey), sections.length), afterKey);
  }

  /** Reads every entry and index, and throws if one is corrupt. */
  void verifyChecksums() {
    Cursor cursor = openCursor(Keys.START);
    while (cursor.advance()) {
      // Advancing verifies the entry.
    }
    listSections().forEach(Section::loadIndex);
  }

  RunFile getFile() {
    return file;
  }

  List<Section> listSections() {
    return Collections.unmodifiableList(Arrays.asList(sections));
  }

  /** Returns the sections that end before {@code key}. */
  List<Section> listSectionsBefore(byte[] key) {
    return listSections().subList(0, locator.findIndex(key));
  }

  List<Section.Extent> listExtents() {
    return Arrays.stream(sections).map(Section::getExtent).toList();
  }

  boolean hasKeyAfter(byte[] key) {
    return Arrays.compareUnsigned(sections[sections.length - 1].getExtent().lastKey(), key) > 0;
  }

  long getDataBytes() {
    return dataBytes;
  }

  long getEntryCount() {
    return entryCount;
  }

  long getTombstoneCount() {
    return tombstoneCount;
  }
}
