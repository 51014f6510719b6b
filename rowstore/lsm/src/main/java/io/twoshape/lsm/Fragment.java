package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.plan.record.RecordSplitter;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One key range of a {@link Run}: immutable sections of one file, with at least one entry. */
final class Fragment {
  /**
   * The column group parts of a fragment's values, under the same keys. See {@link RecordSplitter}.
   *
   * @param hasWholeValue whether a value may have an empty main part
   */
  record ColumnGroup(Fragment fragment, boolean hasWholeValue) {}

  private static final ThreadLocal<ByteWriter> JOIN_BUFFER =
      ThreadLocal.withInitial(ByteWriter::new);

  private final RunFile file;
  private final Section[] sections;
  private final SectionLocator locator;
  private final @Nullable ColumnGroup columnGroup;

  /** The entries up to this key have been merged into an older run, and are ignored. */
  private final byte @Nullable [] lowerBound;

  private final long dataBytes;
  private final long storedBytes;
  private final long entryCount;
  private final long tombstoneCount;

  Fragment(RunFile file, List<Section> sections) {
    this(file, sections, null, null);
  }

  private Fragment(
      RunFile file,
      List<Section> sections,
      @Nullable ColumnGroup columnGroup,
      byte @Nullable [] lowerBound) {
    this.lowerBound = lowerBound;
    this.columnGroup = columnGroup;
    this.file = file;
    this.sections = sections.toArray(Section[]::new);
    locator = new SectionLocator(this.sections);
    List<Section.Extent> extents = listExtents();
    dataBytes = extents.stream().mapToLong(Section.Extent::uncompressedBytes).sum();
    storedBytes = extents.stream().mapToLong(Section.Extent::computeBytes).sum();
    entryCount = extents.stream().mapToLong(Section.Extent::entryCount).sum();
    tombstoneCount = extents.stream().mapToLong(Section.Extent::tombstoneCount).sum();
  }

  /** Combines two results of {@link RunWriter#finishFragments}. */
  static List<Fragment> attachColumnGroup(
      List<Fragment> main, List<Fragment> columnGroup, boolean hasWholeValue) {
    return columnGroup.isEmpty()
        ? main
        : List.of(
            main.getFirst()
                .withColumnGroup(new ColumnGroup(columnGroup.getFirst(), hasWholeValue)));
  }

  static long sumDataBytes(List<Fragment> fragments) {
    return fragments.stream().mapToLong(Fragment::getDataBytes).sum();
  }

  Fragment withColumnGroup(@Nullable ColumnGroup newColumnGroup) {
    return new Fragment(file, listSections(), newColumnGroup, lowerBound);
  }

  /** Returns this fragment without its keys up to {@code key}, or none if it has no other. */
  List<Fragment> dropThrough(byte[] key) {
    if (!hasKeyAfter(key)) {
      return List.of();
    }
    return attachColumnGroup(
        List.of(new Fragment(file, listSectionsAfter(key), null, applyLowerBound(key))),
        columnGroup == null ? List.of() : columnGroup.fragment.dropThrough(key),
        hasWholeValueInColumnGroup());
  }

  /** Returns the key's value, {@link StoreVersion#TOMBSTONE}, or null if it has no entry. */
  byte @Nullable [] findValue(byte[] key, Lookup lookup) {
    if (isBelowBound(key)) {
      return null;
    }
    byte[] main = findStoredValue(key, lookup);
    if (columnGroup == null
        || main == null
        || StoreVersion.isTombstone(main)
        || (lookup.mainPartOnly && main.length > 0)) {
      return main;
    }
    byte[] columnGroupPart = columnGroup.fragment.findStoredValue(key, lookup);
    if (columnGroupPart == null) {
      return main;
    }
    ByteWriter joined = JOIN_BUFFER.get();
    RecordSplitter.joinParts(ByteSlice.of(main), ByteSlice.of(columnGroupPart), joined);
    return joined.toByteArray();
  }

  Cursor openCursor(byte[] afterKey) {
    byte[] start = applyLowerBound(afterKey);
    Cursor main =
        new RunCursor(SectionReader.iterateSections(file, listSectionsAfter(start)), start);
    return columnGroup == null
        ? main
        : new JoinCursor(main, columnGroup.fragment.openCursor(start));
  }

  /** Returns whether the first section that ends after {@code key} is valid in another store. */
  boolean isMovableAfter(byte[] key) {
    Section section = listSectionsAfter(key).getFirst();
    return !section.getExtent().isVersion2()
        && (columnGroup == null || section.getExtent().aligned())
        && (lowerBound == null || !section.equals(sections[0]));
  }

  /** Reads the movable sections that start after {@code key}, which is a section boundary. */
  SectionGroup readGroupAfter(
      byte[] key, SectionReader mainReader, SectionReader columnGroupReader) {
    SectionContent main = mainReader.readSection(file, listSectionsAfter(key).getFirst());
    SectionContent parts = null;
    if (columnGroup != null && columnGroup.fragment.hasKeyAfter(key)) {
      Section next = columnGroup.fragment.listSectionsAfter(key).getFirst();
      if (Arrays.compareUnsigned(next.getExtent().lastKey(), main.extent().lastKey()) <= 0) {
        parts = columnGroupReader.readSection(columnGroup.fragment.file, next);
      }
    }
    return new SectionGroup(main, parts, parts != null && hasWholeValueInColumnGroup());
  }

  /** Reads every entry and index, and throws if one is corrupt. */
  void verifyChecksums() {
    Cursor cursor = openCursor(Keys.START);
    while (cursor.advance()) {
      // Advancing verifies the entry.
    }
    streamParts().flatMap(part -> part.listSections().stream()).forEach(Section::loadIndex);
  }

  /** Throws unless each file holds its last section, which an older copy of it does not. */
  void verifyLastSections() {
    streamParts().forEach(part -> part.listSections().getLast().loadIndex());
  }

  RunFile getFile() {
    return file;
  }

  byte @Nullable [] getLowerBound() {
    return lowerBound;
  }

  byte[] getLastKey() {
    return sections[sections.length - 1].getExtent().lastKey();
  }

  @Nullable ColumnGroup getColumnGroup() {
    return columnGroup;
  }

  boolean hasWholeValueInColumnGroup() {
    return columnGroup != null && columnGroup.hasWholeValue;
  }

  Stream<RunFile> streamFiles() {
    return streamParts().map(Fragment::getFile);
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

  /** Returns whether a section ends at {@code key}, which must not follow the last key. */
  boolean endsSection(byte[] key) {
    return Arrays.equals(sections[locator.findIndex(key)].getExtent().lastKey(), key);
  }

  boolean hasKeyAfter(byte[] key) {
    return Arrays.compareUnsigned(getLastKey(), key) > 0;
  }

  long getStoredBytes() {
    return storedBytes + (columnGroup == null ? 0 : columnGroup.fragment.storedBytes);
  }

  /** Returns the uncompressed size, on which the work of a compaction depends. */
  long getDataBytes() {
    return dataBytes + (columnGroup == null ? 0 : columnGroup.fragment.dataBytes);
  }

  long getEntryCount() {
    return entryCount;
  }

  long getTombstoneCount() {
    return tombstoneCount;
  }

  private boolean isBelowBound(byte[] key) {
    return lowerBound != null && Arrays.compareUnsigned(key, lowerBound) <= 0;
  }

  private byte[] applyLowerBound(byte[] key) {
    return lowerBound != null && isBelowBound(key) ? lowerBound : key;
  }

  /** Returns the sections that end after {@code key}. */
  List<Section> listSectionsAfter(byte[] key) {
    return listSections().subList(locator.findIndex(Keys.createSuccessor(key)), sections.length);
  }

  private Stream<Fragment> streamParts() {
    return columnGroup == null ? Stream.of(this) : Stream.of(this, columnGroup.fragment);
  }

  private byte @Nullable [] findStoredValue(byte[] key, Lookup lookup) {
    int index = locator.findIndex(key);
    return index == sections.length ? null : sections[index].findValue(key, lookup);
  }
}
