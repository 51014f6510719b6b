package io.twoshape.rpc.loop;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * Creates a loop on Netty 4.2, or on 4.1, which an application's dependency management may select.
 */
final class NettyLoops {
  private static final boolean HAS_IO_LOOPS =
      SingleThreadEventLoop.class.getResource("SingleThreadIoEventLoop.class") != null;

  private NettyLoops() {}

  @SuppressWarnings("deprecation") // Netty 4.1 has only these groups.
  static SingleThreadEventLoop createLoop(ThreadFactory threads, PollPacer pacer) {
    if (HAS_IO_LOOPS) {
      return PacedLoop.createLoop(threads, pacer);
    }
    // A conditional expression would refer to the groups' common superclass in 4.2.
    if (Epoll.isAvailable()) {
      return getOnlyLoop(new EpollEventLoopGroup(1, threads));
    }
    return getOnlyLoop(new NioEventLoopGroup(1, threads));
  }

  private static SingleThreadEventLoop getOnlyLoop(EventLoopGroup group) {
    return (SingleThreadEventLoop) group.next();
  }

  private static final class PacedLoop extends SingleThreadIoEventLoop {
    /** How long queued tasks may run before the sockets are polled again. */
    private static final long TASK_QUANTUM_MILLIS = 2;

    private final PollPacer pacer;

    private PacedLoop(ThreadFactory threads, PollPacer pacer) {
      super(
          null,
          threads,
          Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory(),
          Integer.MAX_VALUE,
          RejectedExecutionHandlers.reject(),
          TASK_QUANTUM_MILLIS);
      this.pacer = pacer;
    }

    /** Unlike the constructor, this does not make the caller's verification load this class. */
    static SingleThreadEventLoop createLoop(ThreadFactory threads, PollPacer pacer) {
      return new PacedLoop(threads, pacer);
    }

    @Override
    protected int runIo() {
      long delayNanos = pacer.computeDelayNanos(System.nanoTime(), hasTasks());
      if (delayNanos > 0) {
        LockSupport.parkNanos(delayNanos);
      }
      return super.runIo();
    }
  }
}
