package io.twoshape.rpc.transport;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.rpc.transport.FrameCodec.Frame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The path to one node for one traffic class. It uses the newest authenticated connection,
 * whichever side opened it, and connects on demand when there is none.
 */
final class Route {
  private static final long BACKOFF_MILLIS_MIN = 10;
  private static final long BACKOFF_MILLIS_MAX = 200;

  private final EventLoop loop;
  private final Consumer<Runnable> connector;
  private final Runnable onDisconnected;
  private final List<Frame> pendingFrames = new ArrayList<>();
  private int pendingBytes;
  private @Nullable Connection connection;
  private boolean connecting;
  private long attemptNumber;
  private long attemptStartNanos;
  private long backoffMillis;

  /**
   * Creates a route whose {@code connector} starts an attempt and runs its argument when that
   * attempt has ended.
   */
  Route(EventLoop loop, Consumer<Runnable> connector, Runnable onDisconnected) {
    this.loop = loop;
    this.connector = connector;
    this.onDisconnected = onDisconnected;
    attemptStartNanos = loop.nanoTime();
  }

  void send(Frame frame) {
    if (connection != null) {
      connection.send(frame);
      return;
    }
    if (pendingBytes < Network.MESSAGE_BYTES_MAX) {
      pendingFrames.add(frame.copy());
      pendingBytes += FrameCodec.HEADER_BYTES + frame.length();
    }
    connect();
  }

  void connect() {
    if (connection != null || connecting) {
      return;
    }
    connecting = true;
    long attempt = ++attemptNumber;
    // An attempt that timed out has outlasted the backoff, and a gap would prolong a partition.
    Duration delay =
        Duration.ofMillis(backoffMillis).minusNanos(loop.nanoTime() - attemptStartNanos);
    loop.schedule(
        delay.isNegative() ? Duration.ZERO : delay,
        () -> {
          if (isCurrentAttempt(attempt)) {
            attemptStartNanos = loop.nanoTime();
            connector.accept(() -> onAttemptEnded(attempt));
          }
        });
  }

  private boolean isCurrentAttempt(long attempt) {
    return connecting && attempt == attemptNumber;
  }

  private void onAttemptEnded(long attempt) {
    if (isCurrentAttempt(attempt)) {
      backoffMillis = Math.min(BACKOFF_MILLIS_MAX, Math.max(BACKOFF_MILLIS_MIN, 2 * backoffMillis));
      stopConnecting();
      onDisconnected.run();
    }
  }

  void onAuthenticated(Connection authenticated) {
    connection = authenticated;
    backoffMillis = 0;
    pendingFrames.forEach(authenticated::send);
    stopConnecting();
  }

  void onClosed(Connection closed) {
    if (closed.equals(connection)) {
      connection = null;
      onDisconnected.run();
    }
  }

  private void stopConnecting() {
    connecting = false;
    pendingFrames.clear();
    pendingBytes = 0;
  }
}
