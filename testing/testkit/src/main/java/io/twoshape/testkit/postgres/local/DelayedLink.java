package io.twoshape.testkit.postgres.local;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.server.Posix;
import io.twoshape.server.disk.UncheckedIo;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** The link between the sites, as TCP proxies that share its conditions. It is thread-safe. */
final class DelayedLink implements AutoCloseable {
  private static final int CORES_PER_THREAD = 8;
  private static final WriteBufferWaterMark WRITE_BUFFER =
      new WriteBufferWaterMark(512 << 10, 1 << 20);

  private final LinkState state = new LinkState();
  private final EventLoopGroup threads =
      new MultiThreadIoEventLoopGroup(
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_THREAD),
          new DefaultThreadFactory("link", true),
          Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());

  private final List<Path> threadDirectories = new CopyOnWriteArrayList<>();

  DelayedLink() {
    threads.forEach(thread -> thread.execute(this::registerCurrentThread));
  }

  /** Returns the {@code /proc} directories of the proxies' threads; none except on Linux. */
  List<Path> listThreads() {
    return List.copyOf(threadDirectories);
  }

  void setConditions(LinkConditions conditions) {
    state.setConditions(conditions);
  }

  /**
   * Forwards each connection to {@code entry} across the link to {@code server}.
   *
   * @param capsBandwidth whether what the server sends counts as replication
   */
  void addProxy(InetSocketAddress entry, InetSocketAddress server, boolean capsBandwidth) {
    new ServerBootstrap()
        .group(threads)
        .channel(NettyEventLoop.getServerChannelClass())
        .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WRITE_BUFFER)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel client) {
                connectServer(client, server, capsBandwidth);
              }
            })
        .bind(entry)
        .syncUninterruptibly();
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void registerCurrentThread() {
    if (Posix.LINUX) {
      threadDirectories.add(UncheckedIo.call(Path.of("/proc/thread-self")::toRealPath));
    }
  }

  private void connectServer(Channel client, InetSocketAddress server, boolean capsBandwidth) {
    // A client cannot send before the TCP handshake has crossed the link twice.
    long handshakeEndNanos = System.nanoTime() + 2 * state.getDelayNanos();
    DelayedPipe replies = new DelayedPipe(state, client, capsBandwidth, System.nanoTime());
    var connection =
        new Bootstrap()
            .group(client.eventLoop())
            .channel(NettyEventLoop.getChannelClass())
            .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WRITE_BUFFER)
            .handler(replies)
            .connect(server);
    connection.addListener(
        result -> {
          if (!result.isSuccess()) {
            replies.forwardEnd();
          }
        });
    client
        .pipeline()
        .addLast(new DelayedPipe(state, connection.channel(), false, handshakeEndNanos));
  }
}
