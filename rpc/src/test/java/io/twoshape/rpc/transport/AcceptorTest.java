package io.twoshape.rpc.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.Peer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AcceptorTest extends NetworkFixture {
  @Test
  void releasesEveryConnectionThatClosesOnAnIoThread() {
    Acceptor acceptor = createAcceptor(Long.MAX_VALUE);
    for (int round = 0; round < 4; round++) {
      List<EmbeddedChannel> channels =
          loop.call(
              () ->
                  Stream.generate(() -> new EmbeddedChannel(acceptor))
                      .limit(Acceptor.CONNECTION_COUNT_MAX + 1)
                      .filter(Channel::isOpen)
                      .toList());
      assertThat(channels.size()).isEqualTo(Acceptor.CONNECTION_COUNT_MAX);

      int middleIndex = channels.size() / 2;
      CompletableFuture<Void> closed =
          CompletableFuture.runAsync(
              () ->
                  channels
                      .subList(0, middleIndex)
                      .forEach(channel -> channel.close().syncUninterruptibly()),
              ioLoop::execute);
      channels
          .subList(middleIndex, channels.size())
          .forEach(channel -> channel.close().syncUninterruptibly());
      closed.join();
    }
  }

  @Test
  void closesTheOldestHandshakesBeyondItsMemory() {
    Acceptor acceptor = createAcceptor(8 << 10);
    List<EmbeddedChannel> channels =
        loop.call(() -> Stream.generate(() -> new EmbeddedChannel(acceptor)).limit(4).toList());

    assertThat(channels).extracting(Channel::isOpen).containsExactly(false, false, true, true);
  }

  private Acceptor createAcceptor(long handshakeBytesMax) {
    LocalIdentity self =
        new LocalIdentity(
            "cluster", 1, "node-1", Site.A, CREDENTIALS.toClientCredentials(Peer.Role.NODE));
    return new Acceptor(
        new ConnectionGroup(loop, self, 1 << 20, new ConnectionTest.IdleListener()),
        self,
        CREDENTIALS,
        handshakeBytesMax);
  }
}
