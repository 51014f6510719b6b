package io.twoshape.checker.row;

import io.twoshape.checker.format.EncodedEvent;
import io.twoshape.checker.model.PlanChain;
import io.twoshape.checker.model.RowState;
import io.twoshape.core.row.Mutation;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds writes that together produce the digest of a read.
 *
 * <p>A digest is a sum over the translated columns plus a sum over the others, and neither set
 * affects the other. Enumerating each sum separately takes about the square root of the time of
 * enumerating rows. Each sum may come from up to two writes.
 */
final class DigestSolver {
  private static final int PAIR_COUNT_MAX = 1_000_000;
  private static final int SAMPLE_ROW_COUNT = 8;

  private record Derived(@Nullable RowState row, List<EncodedEvent.Write> writes) {}

  private final EncodedEvent.Observation read;
  private final @Nullable RowState start;
  private final PlanChain chain;

  /** Creates a solver for the row that was {@code start} before the writes. */
  DigestSolver(EncodedEvent.Observation read, @Nullable RowState start, PlanChain chain) {
    this.read = read;
    this.start = start;
    this.chain = chain;
  }

  /** Returns those of {@code writes} whose values the read found, or null if none fit. */
  @Nullable List<EncodedEvent.Write> findVisibleWrites(List<EncodedEvent.Write> writes) {
    Sums others = new Sums(false, writes);
    others.addPairs();
    Sums translated = new Sums(true, writes);
    List<EncodedEvent.Write> visible = joinSums(translated, others);
    if (visible == null) {
      translated.addPairs();
      visible = joinSums(translated, others);
    }
    return visible;
  }

  /** Returns whether {@code first} and then {@code visibleWrites} produce what the read found. */
  boolean canPrecede(EncodedEvent.Write first, List<EncodedEvent.Write> visibleWrites) {
    RowState row = first.applyTo(start, chain);
    for (EncodedEvent.Write write : visibleWrites) {
      row = write.applyTo(row, chain);
    }
    return row != null && row.matchesDigest(read.shape(), read.digest());
  }

  private @Nullable List<EncodedEvent.Write> joinSums(Sums translated, Sums others) {
    for (Map.Entry<Long, Derived> other : others.rowsBySum.entrySet()) {
      Derived match = translated.rowsBySum.get(read.digest() - other.getKey());
      if (match != null) {
        // A put would erase the patches before it.
        return Stream.concat(match.writes().stream(), other.getValue().writes().stream())
            .distinct()
            .sorted(Comparator.comparing(write -> write.kind() != Mutation.Kind.PUT))
            .toList();
      }
    }
    return null;
  }

  /** The reachable sums over one set of columns, each with its shortest sequence of writes. */
  private final class Sums {
    final Map<Long, Derived> rowsBySum = new LinkedHashMap<>();
    private final boolean translated;
    private final List<EncodedEvent.Write> writes;

    Sums(boolean translated, List<EncodedEvent.Write> writes) {
      this.translated = translated;
      this.writes = writes;
      Derived unchanged = new Derived(start, List.of());
      rowsBySum.put(computeSum(null), new Derived(null, List.of()));
      rowsBySum.put(computeSum(start), unchanged);
      writes.forEach(write -> addRow(unchanged, write));
    }

    void addPairs() {
      List<Derived> bases = List.copyOf(rowsBySum.values());
      Set<Long> effects = new HashSet<>();
      List<EncodedEvent.Write> patches =
          writes.stream()
              .filter(
                  write ->
                      write.kind() == Mutation.Kind.PATCH
                          && effects.add(computeSum(write.applyTo(null, chain)))
                          && keepsSomeColumn(write, bases))
              .limit(PAIR_COUNT_MAX / bases.size())
              .toList();
      bases.forEach(base -> patches.forEach(patch -> addRow(base, patch)));
    }

    private boolean keepsSomeColumn(EncodedEvent.Write patch, List<Derived> bases) {
      return bases.stream()
              .limit(SAMPLE_ROW_COUNT)
              .mapToLong(base -> computeSum(patch.applyTo(base.row(), chain)))
              .distinct()
              .count()
          > 1;
    }

    private void addRow(Derived base, EncodedEvent.Write write) {
      RowState row = write.applyTo(base.row(), chain);
      // No third write follows a pair, so its row is not kept.
      rowsBySum.computeIfAbsent(
          computeSum(row),
          _ ->
              base.writes().isEmpty()
                  ? new Derived(row, List.of(write))
                  : new Derived(null, List.of(base.writes().getFirst(), write)));
    }

    private long computeSum(@Nullable RowState row) {
      return read.shape().computePartialDigest(row, translated);
    }
  }
}
