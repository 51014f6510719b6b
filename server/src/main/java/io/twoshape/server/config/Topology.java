package io.twoshape.server.config;

import io.netty.util.NetUtil;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import java.net.InetAddress;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a new cluster is created from.
 *
 * @param nodes with ids from 1, in order
 * @param tlsOnLoopback whether to use TLS even if every host is a loopback address
 */
public record Topology(
    DatabaseConfig database, List<NodeInfo> nodes, NodeSettings settings, boolean tlsOnLoopback) {
  public static final int DEFAULT_SHARD_COUNT = 64;
  public static final int DEFAULT_FIRST_PORT = 7400;

  /**
   * Returns a node on the first two ports from {@code firstPort} that {@code others} leave free on
   * {@code host}.
   */
  public static NodeInfo assignPorts(
      int id, NodeInfo.Role role, Site site, String host, int firstPort, List<NodeInfo> others) {
    checkHost(host);
    Set<Integer> usedPorts =
        others.stream()
            .filter(node -> node.host().equals(host))
            .flatMap(node -> Stream.of(node.port(), node.httpPort()))
            .collect(Collectors.toSet());
    int port = firstPort;
    while (usedPorts.contains(port) || usedPorts.contains(port + 1)) {
      port += 2;
    }
    ConfigurationException.requireRange("the port of node " + id, port, 1, 65_534);
    return new NodeInfo(id, role, site, host, port, port + 1);
  }

  /** Returns whether traffic to {@code host} stays on one machine. It makes no DNS query. */
  public static boolean isLoopback(String host) {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    return address == null ? host.equals("localhost") : address.isLoopbackAddress();
  }

  public boolean requiresTls() {
    return tlsOnLoopback || !nodes.stream().allMatch(node -> isLoopback(node.host()));
  }

  static void checkHost(String host) {
    if (!NodeInfo.isHostName(host) && !NetUtil.isValidIpV6Address(host)) {
      throw new ConfigurationException("'" + host + "' is neither a host name nor an IP address");
    }
  }
}
