package io.twoshape.lsm;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, nonempty sequence of entries in key order. Each of its key ranges is a file of its
 * own, so a compaction replaces and frees one range at a time.
 */
final class Run {
  private final List<Fragment> fragments;
  private final SectionLocator locator;

  /** Null unless it is the only one. It saves a lookup the locator's cache misses. */
  private final @Nullable Fragment soleFragment;

  private Run(List<Fragment> fragments) {
    this.fragments = List.copyOf(fragments);
    locator =
        new SectionLocator(
            fragments.stream()
                .map(fragment -> fragment.listSections().getLast())
                .toArray(Section[]::new));
    soleFragment = fragments.size() == 1 ? fragments.getFirst() : null;
  }

  /** Returns the run of {@code fragments}, which are in key order, or no run if there are none. */
  static List<Run> joinFragments(List<Fragment> fragments) {
    return fragments.isEmpty() ? List.of() : List.of(new Run(fragments));
  }

  static long sumDataBytes(List<Run> runs) {
    return runs.stream().mapToLong(Run::getDataBytes).sum();
  }

  static long sumStoredBytes(List<Run> runs) {
    return runs.stream()
        .flatMap(run -> run.fragments.stream())
        .mapToLong(Fragment::getStoredBytes)
        .sum();
  }

  /** {@code runs} must not be empty. */
  static byte[] findLastKey(List<Run> runs) {
    return runs.stream()
        .map(run -> run.fragments.getLast().getLastKey())
        .max(Arrays::compareUnsigned)
        .orElseThrow();
  }

  /** Returns the key's value, {@link StoreVersion#TOMBSTONE}, or null if it has no entry. */
  byte @Nullable [] findValue(byte[] key, Lookup lookup) {
    if (soleFragment != null) {
      return soleFragment.findValue(key, lookup);
    }
    int index = findFragmentIndex(key);
    return index == fragments.size() ? null : fragments.get(index).findValue(key, lookup);
  }

  /**
   * Returns the index of the first fragment that does not end before {@code key}, or their count.
   */
  int findFragmentIndex(byte[] key) {
    return locator.findIndex(key);
  }

  /** Returns whether {@code key} is {@link Keys#START} or the last key of a section. */
  boolean isSectionBoundary(byte[] key) {
    int index = findFragmentIndex(key);
    return key.length == 0 || (index < fragments.size() && fragments.get(index).endsSection(key));
  }

  Cursor openCursor(byte[] afterKey) {
    return soleFragment != null
        ? soleFragment.openCursor(afterKey)
        : ChainCursor.openFragments(listFragmentsAfter(afterKey), afterKey);
  }

  /** Returns this run without its keys up to {@code key}, or no run if it has no other. */
  List<Run> dropThrough(byte[] key) {
    List<Fragment> kept = new ArrayList<>(listFragmentsAfter(key));
    if (!kept.isEmpty()) {
      kept.set(0, kept.getFirst().dropThrough(key).getFirst());
    }
    return joinFragments(kept);
  }

  List<Fragment> getFragments() {
    return fragments;
  }

  Stream<RunFile> streamFiles() {
    return fragments.stream().flatMap(Fragment::streamFiles);
  }

  boolean hasWholeValueInColumnGroup() {
    return fragments.stream().anyMatch(Fragment::hasWholeValueInColumnGroup);
  }

  Run dropColumnGroups() {
    return new Run(fragments.stream().map(fragment -> fragment.withColumnGroup(null)).toList());
  }

  boolean hasKeyAfter(byte[] key) {
    return fragments.getLast().hasKeyAfter(key);
  }

  long getDataBytes() {
    return Fragment.sumDataBytes(fragments);
  }

  long getEntryCount() {
    return fragments.stream().mapToLong(Fragment::getEntryCount).sum();
  }

  long getTombstoneCount() {
    return fragments.stream().mapToLong(Fragment::getTombstoneCount).sum();
  }

  List<Fragment> listFragmentsAfter(byte[] key) {
    return fragments.subList(findFragmentIndex(Keys.createSuccessor(key)), fragments.size());
  }
}
