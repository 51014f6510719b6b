package io.twoshape.rpc.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import org.junit.jupiter.api.Test;

class ConnectionTest extends NetworkFixture {
  static final class IdleListener implements Connection.Listener {
    @Override
    public void onAuthenticated(Connection connection, Remote remote) {}

    @Override
    public void onFrame(Remote remote, FrameCodec.Frame frame) {}

    @Override
    public void onRejected(RefusalException reason) {}

    @Override
    public void onClosed(Connection connection, Remote remote) {}
  }

  // Loopback loses no segment, so the test reads the socket's option instead of awaiting its
  // effect.
  @Test
  void kernelAbortsUnacknowledgedOutputAtTheHeartbeatTimeout() {
    assumeTrue(Epoll.isAvailable());
    LocalIdentity self =
        new LocalIdentity(
            "cluster", 1, "node-1", Site.A, CREDENTIALS.toClientCredentials(Peer.Role.NODE));
    Handshake handshake =
        new InitiatorHandshake(
            self, createNodeInfo(2, Site.B, 1), Protocol.TrafficClass.INTERACTIVE);
    ConnectionGroup group = new ConnectionGroup(loop, self, 1 << 20, new IdleListener());
    Channel channel = new EpollSocketChannel();
    channel.pipeline().addLast(new Connection(group, channel, handshake));

    loop.getNettyLoop().register(channel).syncUninterruptibly();

    assertThat(channel.config().getOption(EpollChannelOption.TCP_USER_TIMEOUT).longValue())
        .isEqualTo(LivenessMonitor.HEARTBEAT_TIMEOUT.toMillis());
  }
}
