package io.twoshape.checker.row;

import io.twoshape.checker.format.EncodedEvent;
import io.twoshape.checker.model.ShapeModel;
import io.twoshape.core.row.Mutation;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Selects, from thousands of unanswered writes, the few that may let the next group follow a
 * prefix.
 */
final class WriteSelector {
  private static final int RECENT_GROUP_COUNT = 16;
  private static final int RADIUS_MIN = 8;
  private static final int RADIUS_GROWTH_FACTOR = 4;

  private final Replay replay;
  private final Prefix prefix;
  private final BitSet used;
  private final List<EncodedEvent.Write> writes;
  private final int sentCount;
  private final int sentBeforePrefixCount;

  /** Creates a selector that skips the writes whose indexes are in {@code used}. */
  WriteSelector(Replay replay, Prefix prefix, BitSet used) {
    this.replay = replay;
    this.prefix = prefix;
    this.used = used;
    writes = replay.getUnansweredWrites();
    sentCount = replay.countUnansweredSentBy(replay.getGroupDeadline(prefix));
    sentBeforePrefixCount =
        prefix.groupCount() == 0
            ? 0
            : replay.countUnansweredSentBy(
                replay.getGroups().get(prefix.groupCount() - 1).lastSent().sentMicros());
  }

  /**
   * Returns the indexes of the writes that the next group's reads saw, and of one write of each
   * kind: any delete explains an absence, and any put explains a version whose content nobody saw.
   */
  IntStream selectLikelyWrites() {
    return IntStream.concat(
        selectOldestOfEachKind(() -> streamUnusedFrom(0)),
        streamNextReads().flatMapToInt(this::explainRead));
  }

  /**
   * Returns the indexes of up to {@code 3 * radius} writes that were sent nearest to the last group
   * or the next. Of an outage's writes, those are the likeliest to have applied.
   */
  IntStream selectNearestWrites(int radius) {
    return Stream.of(
            streamUnusedBefore(sentCount),
            streamUnusedBefore(sentBeforePrefixCount),
            streamUnusedFrom(sentBeforePrefixCount))
        .flatMapToInt(indexes -> indexes.filter(this::canApply).limit(radius))
        .distinct();
  }

  /** Returns one read of each shape from the next group. */
  private Stream<EncodedEvent.Observation> streamNextReads() {
    if (prefix.groupCount() == replay.getGroups().size()) {
      return Stream.empty();
    }
    Set<ShapeModel> shapes = new HashSet<>();
    return listRecentGroups().getLast().observations().stream()
        .filter(
            read ->
                read.source() != EncodedEvent.Observation.Source.FAILED_WRITE
                    && shapes.add(read.shape()));
  }

  /** Returns the writes that {@code read} saw, and one of each kind that they can overwrite. */
  private IntStream explainRead(EncodedEvent.Observation read) {
    DigestSolver solver = new DigestSolver(read, prefix.row(), replay.getChain(prefix));
    int previousCount = 0;
    for (int radius = RADIUS_MIN; ; radius *= RADIUS_GROWTH_FACTOR) {
      int[] indexes = selectNearestWrites(radius).toArray();
      if (indexes.length == previousCount) {
        return IntStream.empty();
      }
      previousCount = indexes.length;
      List<EncodedEvent.Write> visible = solver.findVisibleWrites(listOptions(indexes));
      if (visible != null) {
        IntPredicate isVisible = index -> visible.contains(writes.get(index));
        return IntStream.concat(
            IntStream.of(indexes).filter(isVisible),
            selectOldestOfEachKind(
                () ->
                    IntStream.of(indexes)
                        .sorted()
                        .filter(
                            isVisible
                                .negate()
                                .and(index -> solver.canPrecede(writes.get(index), visible)))));
      }
    }
  }

  /** An acknowledged write may have overwritten part of an unanswered one. */
  private List<EncodedEvent.Write> listOptions(int[] unansweredIndexes) {
    return Stream.concat(
            IntStream.of(unansweredIndexes).mapToObj(writes::get),
            listRecentGroups().stream().flatMap(group -> group.writes().stream()))
        .toList();
  }

  /** A later read is least likely to need an old write. */
  private IntStream selectOldestOfEachKind(Supplier<IntStream> ascendingIndexes) {
    return Stream.of(Mutation.Kind.values())
        .flatMapToInt(
            kind ->
                ascendingIndexes
                    .get()
                    .filter(
                        index ->
                            writes.get(index).kind() == kind
                                && writes.get(index).expectedVersion() == Mutation.ANY_VERSION)
                    .findFirst()
                    .stream());
  }

  /** Returns the last groups of the prefix, and the next one. */
  private List<VersionGroup> listRecentGroups() {
    List<VersionGroup> groups = replay.getGroups();
    return groups.subList(
        Math.max(0, prefix.groupCount() - RECENT_GROUP_COUNT),
        Math.min(groups.size(), prefix.groupCount() + 1));
  }

  private boolean canApply(int index) {
    long expectedVersion = writes.get(index).expectedVersion();
    return expectedVersion <= Mutation.ABSENT
        || prefix.groupCount() <= RECENT_GROUP_COUNT
        || expectedVersion >= listRecentGroups().getFirst().version();
  }

  private IntStream streamUnusedBefore(int end) {
    return IntStream.iterate(
        used.previousClearBit(end - 1),
        index -> index >= 0,
        index -> used.previousClearBit(index - 1));
  }

  private IntStream streamUnusedFrom(int start) {
    return IntStream.iterate(
        used.nextClearBit(start),
        index -> index < sentCount,
        index -> used.nextClearBit(index + 1));
  }
}
