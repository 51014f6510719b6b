package io.twoshape.rpc.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class StaggeredConnectTest {
  private final List<EmbeddedChannel> channels = new ArrayList<>();
  private final List<ChannelPromise> attempts = new ArrayList<>();
  private int endCount;

  @BeforeEach
  void startThreeAttempts() {
    new StaggeredConnect(this::openChannel, () -> endCount++).startAttempt();
    advanceOneInterval();
    advanceOneInterval();
  }

  @Test
  void laterAttemptWinsAndClosesTheOthers() {
    attempts.get(1).setSuccess();
    attempts.get(0).setFailure(new IOException("closed"));
    advanceOneInterval();

    assertThat(channels).extracting(EmbeddedChannel::isOpen).containsExactly(false, true, false);
    assertThat(endCount).isZero();
    channels.get(1).finish();
    assertThat(endCount).isOne();
  }

  @Test
  void firstFailureEndsEveryAttempt() {
    attempts.get(0).setFailure(new IOException("timeout"));
    attempts.get(1).setFailure(new IOException("closed"));
    advanceOneInterval();

    assertThat(channels).hasSize(3).noneMatch(EmbeddedChannel::isOpen);
    assertThat(endCount).isOne();
  }

  private ChannelFuture openChannel() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    ChannelPromise attempt = channel.newPromise();
    channels.add(channel);
    attempts.add(attempt);
    // As Bootstrap.connect does.
    return attempt.addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  private void advanceOneInterval() {
    EmbeddedChannel newest = channels.get(channels.size() - 1);
    newest.advanceTimeBy(StaggeredConnect.ATTEMPT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    newest.runPendingTasks();
  }
}
