package io.twoshape.core.cluster;

import java.util.Locale;
import java.util.regex.Pattern;

/** A node's identity and addresses. Ids are positive and never reused. */
public record NodeInfo(int id, Role role, Site site, String host, int port, int httpPort) {
  /** Stands for an unknown node, such as the leader during an election. */
  public static final int NO_NODE = 0;

  private static final Pattern HOST_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]{0,240}");

  /** What a node runs. */
  public enum Role {
    CONTROL,
    STORE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public static boolean isHostName(String host) {
    return HOST_NAME.matcher(host).matches();
  }

  public static boolean isPort(int port) {
    return port >= 1 && port <= 65_535;
  }

  public String formatAddress() {
    return host + " ports " + port + " and " + httpPort;
  }
}
