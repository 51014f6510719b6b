package io.twoshape.raft.log;

import io.twoshape.core.runtime.CorruptFileException;
import io.twoshape.core.runtime.Disk;
import java.util.ArrayList;
import java.util.List;

/**
 * A batch of durable entries to read off the event loop, in increasing order of location.
 *
 * @param segments consecutive segments that include those of the entries
 */
record SegmentRead(List<Segment> segments, long[] locations, int[] lengths) {
  /** Other groups' entries lie in between. Reading this many bytes costs less than another call. */
  private static final int GAP_BYTES_MAX = 16 << 10;

  private static final int SPAN_BYTES_MAX = 256 << 10;

  List<Entry> readEntries(Disk disk) {
    List<Entry> entries = new ArrayList<>(locations.length);
    byte[] content = new byte[0];
    while (entries.size() < locations.length) {
      int sequence = Segment.getSequence(locations[entries.size()]);
      try (Disk.File file = disk.open(Segment.formatFileName(sequence))) {
        while (entries.size() < locations.length
            && Segment.getSequence(locations[entries.size()]) == sequence) {
          int first = entries.size();
          int last = findSpanEnd(first);
          int length = (int) (locations[last] - locations[first]) + lengths[last];
          if (content.length < length) {
            content = new byte[length];
          }
          int readableLength =
              file.readUntilError(Segment.getOffset(locations[first]), content, length);
          for (int i = first; i <= last; i++) {
            entries.add(
                decodeEntry(i, content, (int) (locations[i] - locations[first]), readableLength));
          }
        }
      }
    }
    return entries;
  }

  /** Returns the last of the entries that one call reads together with {@code first}. */
  private int findSpanEnd(int first) {
    int last = first;
    while (last + 1 < locations.length
        && locations[last + 1] - locations[last] - lengths[last] <= GAP_BYTES_MAX
        && locations[last + 1] + lengths[last + 1] - locations[first] <= SPAN_BYTES_MAX) {
      last++;
    }
    return last;
  }

  private Entry decodeEntry(int entryNumber, byte[] content, int offset, int readableLength) {
    int sequence = Segment.getSequence(locations[entryNumber]);
    Segment segment = segments.get(sequence - segments.getFirst().sequence());
    if (segment.readRecord(content, offset, readableLength)
        instanceof LogRecord.EntryStored stored) {
      return stored.entry();
    }
    throw new CorruptFileException(
        "%s is %s at offset %d; the next start repairs it from peers"
            .formatted(
                Segment.formatFileName(sequence),
                readableLength < offset + lengths[entryNumber] ? "unreadable" : "corrupt",
                Segment.getOffset(locations[entryNumber])));
  }
}
