package io.twoshape.lsm;

import java.util.Arrays;

/**
 * Finds the section that may hold a key. It searches one array of 8-byte abbreviations of the
 * sections' last keys, taken after their common prefix, and reads whole keys only to break a tie.
 */
final class SectionLocator {
  private final Section[] sections;
  private final byte[] commonPrefix;
  private final long[] abbreviations;

  SectionLocator(Section[] sections) {
    this.sections = sections;
    byte[] smallest = getLastKey(0);
    int mismatchIndex = Arrays.mismatch(smallest, getLastKey(sections.length - 1));
    commonPrefix = mismatchIndex < 0 ? smallest : Arrays.copyOf(smallest, mismatchIndex);
    abbreviations = new long[sections.length];
    Arrays.setAll(abbreviations, index -> abbreviateKey(getLastKey(index)));
  }

  /**
   * Returns the index of the first section that does not end before {@code key}, or the section
   * count.
   */
  int findIndex(byte[] key) {
    int comparison =
        Arrays.compareUnsigned(
            key,
            0,
            Math.min(key.length, commonPrefix.length),
            commonPrefix,
            0,
            commonPrefix.length);
    if (comparison != 0) {
      return comparison < 0 ? 0 : sections.length;
    }
    long abbreviation = abbreviateKey(key);
    int low = 0;
    int high = abbreviations.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (abbreviations[middle] == abbreviation
          ? Arrays.compareUnsigned(getLastKey(middle), key) < 0
          : Long.compareUnsigned(abbreviations[middle], abbreviation) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private long abbreviateKey(byte[] key) {
    long abbreviation = 0;
    for (int index = commonPrefix.length; index < commonPrefix.length + Long.BYTES; index++) {
      abbreviation = (abbreviation << Byte.SIZE) | (index < key.length ? key[index] & 0xff : 0);
    }
    return abbreviation;
  }

  private byte[] getLastKey(int index) {
    return sections[index].getExtent().lastKey();
  }
}
