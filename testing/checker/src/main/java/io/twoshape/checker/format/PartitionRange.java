package io.twoshape.checker.format;

import java.util.List;
import java.util.stream.IntStream;

/** The key partitions from {@code first} to {@code last}, inclusive. */
public record PartitionRange(int first, int last) {
  public static final PartitionRange ALL = new PartitionRange(0, History.PARTITION_COUNT - 1);

  /** Divides this range into {@code count} adjacent ranges of nearly equal size. */
  public List<PartitionRange> divideInto(int count) {
    int size = last - first + 1;
    if (count < 1 || count > size) {
      throw new IllegalArgumentException("slice count " + count + " is not between 1 and " + size);
    }
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                new PartitionRange(
                    first + index * size / count, first + (index + 1) * size / count - 1))
        .toList();
  }

  public IntStream streamPartitions() {
    return IntStream.rangeClosed(first, last);
  }

  boolean containsPartition(int partition) {
    return first <= partition && partition <= last;
  }

  @Override
  public String toString() {
    return first + "-" + last;
  }
}
