package io.twoshape.core.epoch;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.Since;
import io.twoshape.core.schema.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One record of the control log. It is self-contained, so a shard can skip a superseded epoch.
 *
 * @param primarySite the site that owns the data; while {@code sealed}, the source of the cutover
 * @param primarySince the number of the epoch that made {@code primarySite} primary; an aborted
 *     cutover keeps it
 * @param sealed whether a cutover is undecided, so that no site serves requests
 * @param replicating whether the primary copies and streams to the other site
 * @param phaseAfterHandover the phase that {@link #handOver} enters; equal to {@code phase} unless
 *     sealed
 * @param copyId the number of the epoch that last began replication; 0 if an earlier release began
 *     it. A standby shard with another value holds the copy of an earlier move.
 * @param promotions the promotions from which this epoch descends
 */
public record Epoch(
    long number,
    Phase phase,
    Site primarySite,
    long primarySince,
    boolean sealed,
    boolean replicating,
    Phase phaseAfterHandover,
    List<Table> tables,
    @Since(5) long copyId,
    @Since(5) Promotions promotions) {
  /** The state of a shard that has not heard from the control log. The log's first epoch is 1. */
  public static final Epoch INITIAL =
      new Epoch(0, Phase.BASELINE, Site.A, 0, false, false, Phase.BASELINE, List.of());

  /** Creates an epoch that follows no promotion. */
  public Epoch(
      long number,
      Phase phase,
      Site primarySite,
      long primarySince,
      boolean sealed,
      boolean replicating,
      Phase phaseAfterHandover,
      List<Table> tables) {
    this(
        number,
        phase,
        primarySite,
        primarySince,
        sealed,
        replicating,
        phaseAfterHandover,
        tables,
        0,
        Promotions.NONE);
  }

  /**
   * Returns the decision that moves the primary. It is a function of the seal alone, so a shard
   * that learns of the decision from any later epoch or replication batch can reconstruct it.
   */
  public Epoch handOver() {
    if (!sealed) {
      throw new IllegalStateException("epoch " + number + " is not a seal");
    }
    return new Epoch(
        number + 1,
        phaseAfterHandover,
        primarySite.getOther(),
        number + 1,
        false,
        replicating,
        phaseAfterHandover,
        tables,
        copyId,
        promotions);
  }

  /**
   * Returns the epoch that opens the site of the last of {@code newPromotions}, without a standby.
   * It ends an undecided cutover in that site's favor.
   */
  public Epoch promoteSite(Promotions newPromotions) {
    int id = newPromotions.getLastId();
    if (id <= promotions.getLastId() || !newPromotions.containsAll(promotions)) {
      throw new IllegalArgumentException(
          "newPromotions " + newPromotions.ids() + " do not follow " + promotions.ids());
    }
    Site site = Promotions.getSite(id);
    Phase newPhase = site == primarySite ? phase : phaseAfterHandover;
    long newNumber = Promotions.computeNextNumber(id, number);
    return new Epoch(
        newNumber,
        newPhase,
        site,
        newNumber,
        false,
        false,
        newPhase,
        tables,
        copyId,
        newPromotions);
  }

  public Epoch withTables(List<Table> newTables) {
    return new Epoch(
        number,
        phase,
        primarySite,
        primarySince,
        sealed,
        replicating,
        phaseAfterHandover,
        newTables,
        copyId,
        promotions);
  }

  public @Nullable Table findTable(String name) {
    for (Table table : tables) {
      if (table.name().equals(name)) {
        return table;
      }
    }
    return null;
  }

  public EpochSummary summarize() {
    return new EpochSummary(number, phase, primarySite, sealed);
  }

  /** Returns whether a column has been purged since {@code earlier}, which may not have had it. */
  public boolean hasPurgedColumnSince(Epoch earlier) {
    // Every replica asks this inside a cutover's pause, where both epochs share one list.
    return !tables.equals(earlier.tables) && countPurgedColumns() > earlier.countPurgedColumns();
  }

  private long countPurgedColumns() {
    return tables.stream().mapToLong(Table::countPurgedColumns).sum();
  }
}
