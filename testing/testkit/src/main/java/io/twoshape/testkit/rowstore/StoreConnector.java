package io.twoshape.testkit.rowstore;

import io.twoshape.client.routing.RouterSettings;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.Peer;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.security.ClientCredentials;
import io.twoshape.rpc.transport.NettyNetwork;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.testkit.workload.WorkloadClient;
import io.twoshape.testkit.workload.WorkloadConnector;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects to the store nodes of a cluster directory with its app credentials. */
public final class StoreConnector implements WorkloadConnector {
  private final ClientCredentials credentials;
  private final List<NodeInfo> seeds;

  public StoreConnector(ClusterDirectory directory) {
    credentials = directory.getCredentials().loadClientCredentials(Peer.Role.APP);
    seeds =
        directory.getConfig().selectNodes(NodeInfo.Role.STORE).stream()
            .map(NodeEntry::toNodeInfo)
            .toList();
  }

  @Override
  public WorkloadClient connectClient(
      NettyEventLoop loop,
      String name,
      @Nullable Site site,
      Duration timeout,
      Consumer<Throwable> onFailure) {
    NettyNetwork network = NettyNetwork.createClient(loop, credentials, name, site);
    network.addRejectionListener(onFailure::accept);
    return new StoreWorkloadClient(
        loop,
        network,
        seeds,
        RouterSettings.DEFAULT.withTimeout(timeout).withMirroring(site != null));
  }
}
