package io.twoshape.springboot;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.Version;
import io.twoshape.client.TwoshapeClient;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.Row;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.ShardMap;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.security.TokenDigests;
import io.twoshape.rpc.transport.NettyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;

/** Starts a Boot application whose client writes to a scripted node. */
@Timeout(120)
class SpringBootClientTest {
  @SpringBootApplication
  static class Application {
    @Bean
    TwoshapeClient connectClient(@Value("${cluster}") String directory) {
      return TwoshapeClient.builder()
          .clusterDirectory(Path.of(directory))
          .timeout(Duration.ofMinutes(1))
          .connect();
    }
  }

  @Test
  void writesWithTheNettyVersionThatBootSelects(@TempDir Path directory) throws IOException {
    assertThat(Version.identify().values())
        .isNotEmpty()
        .allMatch(version -> version.artifactVersion().startsWith("4.1."));
    try (NettyEventLoop loop = new NettyEventLoop("server", Throwable::printStackTrace)) {
      Files.writeString(directory.resolve("seeds.txt"), "127.0.0.1:" + startNode(loop));
      Files.writeString(directory.resolve("app.token"), "app");
      try (var context = SpringApplication.run(Application.class, "--cluster=" + directory)) {
        assertThat(
                context
                    .getBean(TwoshapeClient.class)
                    .getTable("orders", "v1")
                    .put("key", Row.of("count", 1))
                    .version())
            .isEqualTo(7);
      }
    }
  }

  /** Returns the node's port. */
  private static int startNode(NettyEventLoop loop) {
    NettyNetwork network =
        NettyNetwork.listen(
            loop,
            createNodeInfo(0),
            new NodeCredentials(
                "cluster", "node", TokenDigests.computeDigest("operator"), "app", null));
    ShardMap map =
        new ShardMap(
            1, List.of(createNodeInfo(network.getPort())), List.of(List.of(1)), List.of(List.of()));
    Epoch epoch = new Epoch(3, Phase.BASELINE, Site.A, 0, false, false, Phase.BASELINE, List.of());
    loop.execute(
        () -> {
          network.register(
              ClientMessage.PROTOCOL,
              (sender, message) ->
                  network.send(
                      sender.id(),
                      ClientMessage.PROTOCOL,
                      message instanceof ClientMessage.Request request
                          ? new ClientMessage.Reply(
                              request.callId(),
                              epoch.summarize(),
                              0,
                              1,
                              new Result.Written(7, 3, Site.A))
                          : new ClientMessage.ClusterDescription(0, map, epoch)));
          network.startAccepting();
        });
    return network.getPort();
  }

  private static NodeInfo createNodeInfo(int port) {
    return new NodeInfo(1, NodeInfo.Role.STORE, Site.A, "127.0.0.1", port, 0);
  }
}
