package io.twoshape.store.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.plan.record.RecordSplitter;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable, nonempty sequence of entries in key order: sections of one file. */
final class Run {
  /**
   * The companion parts of a run's values, under the same keys. See {@link RecordSplitter}.
   *
   * @param hasWholeValue whether a value may have an empty main part
   */
  record Companion(Run run, boolean hasWholeValue) {}

  private final RunFile file;
  private final Section[] sections;
  private final SectionLocator locator;
  private final @Nullable Companion companion;
  private final long dataBytes;
  private final long entryCount;
  private final long tombstoneCount;

  Run(RunFile file, List<Section> sections) {
    this(file, sections, null);
  }

  private Run(RunFile file, List<Section> sections, @Nullable Companion companion) {
    this.companion = companion;
    this.file = file;
    this.sections = sections.toArray(Section[]::new);
    locator = new SectionLocator(this.sections);
    List<Section.Extent> extents = listExtents();
    dataBytes = extents.stream().mapToLong(Section.Extent::dataBytes).sum();
    entryCount = extents.stream().mapToLong(Section.Extent::entryCount).sum();
    tombstoneCount = extents.stream().mapToLong(Section.Extent::tombstoneCount).sum();
  }

  /** Combines two results of {@link RunWriter#finishRun}. */
  static List<Run> attachCompanion(List<Run> main, List<Run> companion, boolean hasWholeValue) {
    return companion.isEmpty()
        ? main
        : List.of(
            main.getFirst().withCompanion(new Companion(companion.getFirst(), hasWholeValue)));
  }

  Run withCompanion(@Nullable Companion newCompanion) {
    return new Run(file, listSections(), newCompanion);
  }

  /** Returns the key's value, {@link StoreVersion#TOMBSTONE}, or null if it has no entry. */
  byte @Nullable [] findValue(byte[] key, long hash, Lookup lookup) {
    byte[] main = findStoredValue(key, hash, lookup);
    if (companion == null
        || main == null
        || StoreVersion.isTombstone(main)
        || (lookup.mainPartOnly && main.length > 0)) {
      return main;
    }
    byte[] companionPart = companion.run.findStoredValue(key, hash, lookup);
    if (companionPart == null) {
      return main;
    }
    ByteWriter joined = new ByteWriter(main.length + companionPart.length);
    RecordSplitter.joinParts(ByteSlice.of(main), ByteSlice.of(companionPart), joined);
    return joined.toByteArray();
  }

  Cursor openCursor(byte[] afterKey) {
    Cursor main =
        new RunCursor(
            file, listSections().subList(locator.findIndex(afterKey), sections.length), afterKey);
    return companion == null ? main : new JoinCursor(main, companion.run.openCursor(afterKey));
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

  @Nullable Companion getCompanion() {
    return companion;
  }

  boolean hasWholeValueInCompanion() {
    return companion != null && companion.hasWholeValue;
  }

  Stream<RunFile> streamFiles() {
    return streamParts().map(Run::getFile);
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
    return dataBytes + (companion == null ? 0 : companion.run.dataBytes);
  }

  long getEntryCount() {
    return entryCount;
  }

  long getTombstoneCount() {
    return tombstoneCount;
  }

  private Stream<Run> streamParts() {
    return companion == null ? Stream.of(this) : Stream.of(this, companion.run);
  }

  private byte @Nullable [] findStoredValue(byte[] key, long hash, Lookup lookup) {
    int index = locator.findIndex(key);
    return index == sections.length ? null : sections[index].findValue(key, hash, lookup);
  }
}
