package io.twoshape.server.node;

import io.netty.handler.codec.http.HttpMethod;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Peer;
import io.twoshape.rpc.transport.LinkConditions;
import io.twoshape.rpc.transport.NettyNetwork;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.http.HttpRoutes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Applies emulated link conditions to every network of the process. It is thread-safe. */
public final class LinkEmulation {
  private final ClusterDirectory directory;
  private final boolean enabled;
  private final List<Consumer<LinkConditions>> networks = new ArrayList<>();
  private LinkConditions conditions = LinkConditions.NONE;

  LinkEmulation(ClusterDirectory directory) {
    this.directory = directory;
    enabled = directory.getConfig().allowsLinkEmulation();
    loadConditions();
  }

  /** Applies the conditions that the cluster directory records. */
  synchronized void loadConditions() {
    if (enabled) {
      setConditions(directory.readLinkConditions());
    }
  }

  public synchronized void addNetwork(EventLoop loop, NettyNetwork network) {
    networks.add(newConditions -> loop.execute(() -> network.setLinkConditions(newConditions)));
    networks.getLast().accept(conditions);
  }

  void addRoutes(HttpRoutes routes) {
    routes.add(
        HttpMethod.PUT,
        "/v1/link-conditions",
        Peer.Role.OPERATOR,
        exchange -> {
          if (!enabled) {
            throw new RefusalException(ErrorCode.FORBIDDEN, "the setting link_emulation is false");
          }
          LinkConditions requested = exchange.readJson(LinkConditions.class);
          setConditions(requested);
          exchange.sendJson(requested);
        });
  }

  private synchronized void setConditions(LinkConditions newConditions) {
    conditions = newConditions;
    networks.forEach(network -> network.accept(newConditions));
  }
}
