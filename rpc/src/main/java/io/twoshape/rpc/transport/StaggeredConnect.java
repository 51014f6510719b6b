package io.twoshape.rpc.transport;

import io.netty.channel.ChannelFuture;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Opens one TCP connection through overlapping attempts. The kernel repeats a lost SYN only after a
 * second, which would add up to that much to a partition (journal/partition-recovery.md).
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on a timer or on a surplus channel.
final class StaggeredConnect {
  static final long ATTEMPT_INTERVAL_MILLIS = 200;

  private final Supplier<ChannelFuture> openChannel;
  private final Runnable onEnded;
  private final List<ChannelFuture> attempts = new ArrayList<>();
  private boolean decided;

  /** {@code onEnded} runs once: when an attempt fails, or when the connection closes. */
  StaggeredConnect(Supplier<ChannelFuture> openChannel, Runnable onEnded) {
    this.openChannel = openChannel;
    this.onEnded = onEnded;
  }

  void startAttempt() {
    if (decided) {
      return;
    }
    ChannelFuture attempt = openChannel.get();
    attempts.add(attempt);
    attempt.addListener(result -> onAttemptCompleted(attempt));
    if (!attempt.isDone()) {
      attempt
          .channel()
          .eventLoop()
          .schedule(this::startAttempt, ATTEMPT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** The first result decides, and the other attempts close before they can start a handshake. */
  private void onAttemptCompleted(ChannelFuture attempt) {
    if (decided) {
      return;
    }
    decided = true;
    attempts.remove(attempt);
    attempts.forEach(other -> other.channel().close());
    if (attempt.isSuccess()) {
      attempt.channel().closeFuture().addListener(closed -> onEnded.run());
    } else {
      onEnded.run();
    }
  }
}
