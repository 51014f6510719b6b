package io.twoshape.server.node;

import io.netty.handler.codec.http.HttpMethod;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.Peer;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.rpc.emulation.LinkEmulator;
import io.twoshape.rpc.transport.NettyNetwork;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.http.HttpRoutes;
import org.jspecify.annotations.Nullable;

/** Applies emulated link conditions to every network of the process. It is thread-safe. */
public final class LinkEmulation {
  private final ClusterDirectory directory;

  /** Null unless the cluster allows link emulation. */
  private final @Nullable LinkEmulator emulator;

  LinkEmulation(ClusterDirectory directory) {
    this.directory = directory;
    emulator =
        directory.getConfig().allowsLinkEmulation() ? new LinkEmulator(LinkConditions.NONE) : null;
    loadConditions();
  }

  /** Applies the conditions that the cluster directory records. */
  synchronized void loadConditions() {
    if (emulator != null) {
      emulator.setConditions(directory.readLinkConditions());
    }
  }

  public void addNetwork(NettyNetwork network) {
    if (emulator != null) {
      network.installShapers(emulator);
    }
  }

  void addRoutes(HttpRoutes routes) {
    routes.add(
        HttpMethod.PUT,
        "/v1/link-conditions",
        Peer.Role.OPERATOR,
        exchange -> {
          if (emulator == null) {
            throw new RefusalException(ErrorCode.FORBIDDEN, "the setting link_emulation is false");
          }
          LinkConditions requested = exchange.readJson(LinkConditions.class);
          emulator.setConditions(requested);
          exchange.sendJson(requested);
        });
  }
}
