package io.twoshape.server;

/**
 * A cluster gets a new id with each change of its addresses. Nodes connect only under equal ids.
 * The new id extends the old one, so a data directory can follow its cluster but never go back, or
 * over to another copy.
 */
public final class ClusterIds {
  private static final String SEPARATOR = "-";

  /** No hexadecimal suffix starts with it. */
  private static final String MOVE_PREFIX = "m";

  /** An id must fit in a handshake. */
  private static final int LENGTH_MAX = 700;

  private ClusterIds() {}

  public static String createSuccessor(String clusterId, String randomSuffix, boolean moved) {
    if (clusterId.length() > LENGTH_MAX) {
      throw new ClusterException(
          "this cluster has been readdressed too often; export its rows into a new one");
    }
    return clusterId + SEPARATOR + (moved ? MOVE_PREFIX : "") + randomSuffix;
  }

  public static boolean isSameOrSuccessor(String clusterId, String earlierId) {
    return (clusterId + SEPARATOR).startsWith(earlierId + SEPARATOR);
  }

  /** Returns the id that names objects in an external database: a move keeps it. */
  public static String getOwnerId(String clusterId) {
    return clusterId.replaceAll(SEPARATOR + MOVE_PREFIX + "\\p{XDigit}+", "");
  }
}
