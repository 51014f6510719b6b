package io.twoshape.server.config;

import io.netty.util.NetUtil;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One node in {@code cluster.json}.
 *
 * @param pid the process that last ran the node on this machine, or null if none has
 * @param dataDirectory absolute, or relative to the cluster directory
 */
public record NodeEntry(
    int id,
    NodeInfo.Role role,
    Site site,
    String host,
    int port,
    int httpPort,
    @Nullable Long pid,
    String httpUrl,
    String dataDirectory) {

  static NodeEntry create(NodeInfo node, boolean tls, Path dataRoot) {

    return new NodeEntry(
        node.id(),
        node.role(),
        node.site(),
        node.host(),
        node.port(),
        node.httpPort(),
        null,
        formatHttpUrl(node, tls),
        dataRoot.resolve("node-" + node.id()).toString());
  }

  public static String formatHttpUrl(NodeInfo node, boolean tls) {
    return (tls ? "https://" : "http://")
        + NetUtil.toSocketAddressString(node.host(), node.httpPort());
  }

  public NodeInfo toNodeInfo() {
    return new NodeInfo(id, role, site, host, port, httpPort);
  }

  NodeEntry withProcess(long newPid, String newDataDirectory) {
    return new NodeEntry(id, role, site, host, port, httpPort, newPid, httpUrl, newDataDirectory);
  }

  NodeEntry withAddress(NodeInfo moved, boolean tls) {
    return new NodeEntry(
        id,
        role,
        site,
        moved.host(),
        moved.port(),
        moved.httpPort(),
        null,
        formatHttpUrl(moved, tls),
        dataDirectory);
  }
}
