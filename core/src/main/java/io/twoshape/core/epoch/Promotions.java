package io.twoshape.core.epoch;

import io.twoshape.core.cluster.Site;
import java.util.List;
import java.util.stream.Stream;

/**
 * A set of promotions. Each has an id that holds its counter and its site, so two sites that are
 * promoted without knowing of each other get different ids. Every id owns a range of epoch numbers
 * and of row versions, and no later history reuses a number of a lost one (journal/promotion.md).
 *
 * @param ids in ascending order
 */
public record Promotions(List<Integer> ids) {
  public static final Promotions NONE = new Promotions(List.of());

  /** The id of the history before the first promotion. */
  public static final int NO_ID = 0;

  /** Keeps row versions below 2^53, which a JSON number holds exactly. */
  public static final int ID_MAX = 255;

  private static final int VERSION_BIT_COUNT = 45;

  /** Keeps epoch numbers below 2^31, because a generated client may hold them in 32 bits. */
  private static final long NUMBER_COUNT = 5_000_000;

  public static Site getSite(int id) {
    return id % 2 == 0 ? Site.A : Site.B;
  }

  /** Returns the lowest epoch number, work id and membership version of promotion {@code id}. */
  public static long computeFirstNumber(int id) {
    return id * NUMBER_COUNT;
  }

  /** Returns the id whose range holds {@code epochNumber}. */
  public static int computeId(long epochNumber) {
    return (int) (epochNumber / NUMBER_COUNT);
  }

  /** Returns a row version above all versions that were issued under lower ids. */
  public static long computeFirstVersion(int id) {
    return (long) id << VERSION_BIT_COUNT;
  }

  /** Returns whether two row versions were issued under one promotion id. */
  public static boolean haveSameId(long version, long otherVersion) {
    return version >> VERSION_BIT_COUNT == otherVersion >> VERSION_BIT_COUNT;
  }

  /** Returns the number of the epoch that follows {@code epochNumber} in promotion {@code id}. */
  static long computeNextNumber(int id, long epochNumber) {
    return Math.max(computeFirstNumber(id) + epochNumber % NUMBER_COUNT, epochNumber) + 1;
  }

  public int getLastId() {
    return ids.isEmpty() ? NO_ID : ids.get(ids.size() - 1);
  }

  /** Returns the id of a promotion of {@code site} that follows all of these. */
  public int computeNextId(Site site) {
    return 2 * (getLastId() / 2 + 1) + (site == Site.A ? 0 : 1);
  }

  public boolean containsAll(Promotions other) {
    return other.ids.isEmpty() || ids.containsAll(other.ids);
  }

  public Promotions addAll(Promotions other) {
    return containsAll(other)
        ? this
        : new Promotions(
            Stream.concat(ids.stream(), other.ids.stream()).distinct().sorted().toList());
  }

  public Promotions addId(int id) {
    return id == NO_ID ? this : addAll(new Promotions(List.of(id)));
  }
}
