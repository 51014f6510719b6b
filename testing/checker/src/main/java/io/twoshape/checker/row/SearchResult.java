package io.twoshape.checker.row;

import java.util.List;

/** The outcome of a search for the positions of unanswered writes. */
sealed interface SearchResult {
  /** The goal was reached. {@code insertions} are in linearization order. */
  record Solution(List<Insertion> insertions) implements SearchResult {}

  /**
   * The goal was not reached.
   *
   * @param longestPrefix the prefix with the most groups, which cannot be extended by the next one
   * @param exhaustive whether every alternative was tried, which proves that no solution exists
   */
  record Failure(Prefix longestPrefix, boolean exhaustive) implements SearchResult {}

  /** The index of an unanswered write, and the prefix that ends with it. */
  record Insertion(int writeIndex, Prefix prefix) {}
}
