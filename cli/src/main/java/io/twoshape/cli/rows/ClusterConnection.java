package io.twoshape.cli.rows;

import io.twoshape.cli.CommandException;
import io.twoshape.client.TwoshapeClient;
import io.twoshape.client.routing.RouterSettings;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Shape;
import io.twoshape.protocol.ShardMap;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.launcher.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A client of the running cluster, and the tables that it had when the client connected. */
public record ClusterConnection(TwoshapeClient client, ShardMap map, Epoch epoch)
    implements AutoCloseable {

  public static ClusterConnection open(Path directory) {
    return open(directory, RouterSettings.DEFAULT.timeout());
  }

  static ClusterConnection open(Path directory, Duration requestTimeout) {
    LocalCluster.attach(directory).requireRunningNode(NodeInfo.Role.STORE);
    TwoshapeClient client;
    try {
      client =
          TwoshapeClient.builder()
              .clusterDirectory(ClusterDirectory.open(directory).getPath())
              .name("twoshape-cli")
              .timeout(requestTimeout)
              .connect();
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(String.valueOf(e.getMessage()));
    }
    var description = client.describeCluster();
    return new ClusterConnection(client, description.map(), description.epoch());
  }

  static Shape selectShape(String kind, String name, List<Shape> shapes) {
    List<String> names = shapes.stream().map(Shape::name).toList();
    if (!names.contains(name)) {
      throw CommandException.forBadInput(
          "--shape "
              + name
              + " is not "
              + kind
              + "; the "
              + kind
              + " shapes are: "
              + String.join(", ", names));
    }
    return shapes.get(names.indexOf(name));
  }

  /** Waits for {@code future}, and throws its failure unwrapped. */
  static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
