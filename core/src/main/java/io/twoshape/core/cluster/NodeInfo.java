package io.twoshape.core.cluster;

import java.util.Locale;

/** A node's identity and addresses. Ids are positive and never reused. */
public record NodeInfo(int id, Role role, Site site, String host, int port, int httpPort) {
  /** Stands for an unknown node, such as the leader during an election. */
  public static final int NO_NODE = 0;

  /** What a node runs. */
  public enum Role {
    CONTROL,
    STORE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public String formatAddress() {
    return host + " ports " + port + " and " + httpPort;
  }
}
