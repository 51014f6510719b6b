package io.twoshape.storenode.rows;

import io.twoshape.client.TwoshapeClient;
import io.twoshape.client.TwoshapeException;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.server.ClusterException;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.ConfigurationException;
import io.twoshape.server.launcher.LocalCluster;
import java.time.Duration;
import java.util.function.Supplier;

/** Calls the store's client, and converts its exceptions to those that the commands report. */
final class ClientCalls {
  private ClientCalls() {}

  static TwoshapeClient connectClient(ClusterDirectory directory, Duration requestTimeout) {
    LocalCluster.attach(directory.getPath()).requireRunningNode(NodeInfo.Role.STORE);
    try {
      return callClient(
          TwoshapeClient.builder()
                  .clusterDirectory(directory.getPath())
                  .name("twoshape-cli")
                  .timeout(requestTimeout)
              ::connect);
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(String.valueOf(e.getMessage()));
    }
  }

  static <T> T callClient(Supplier<T> requests) {
    try {
      return requests.get();
    } catch (TwoshapeException e) {
      throw convertException(e);
    }
  }

  static void runRequests(Runnable requests) {
    try {
      requests.run();
    } catch (TwoshapeException e) {
      throw convertException(e);
    }
  }

  static ClusterException convertException(TwoshapeException error) {
    return new ClusterException(String.valueOf(error.getMessage()), error);
  }
}
