package io.twoshape.orchestrator;

import com.google.common.math.LongMath;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.log.Goal;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Times the goal on one control node, across its terms. The stored deadline is by the wall clock of
 * the leader that accepted the goal, so it counts only if the caller no longer polls.
 */
final class GoalDeadline {
  /** How long a caller may need to find a new leader. */
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);

  enum State {
    RUNNING,
    /** The stored deadline has passed, but a poll may still show that the clocks differ. */
    UNCERTAIN,
    EXPIRED
  }

  private final EventLoop loop;
  private @Nullable String requestId;
  private long appliedNanos;
  private long termStartNanos;

  /** Counted from {@link #appliedNanos}. */
  private OptionalLong polledTimeoutMillis = OptionalLong.empty();

  GoalDeadline(EventLoop loop) {
    this.loop = loop;
  }

  void observeGoal(@Nullable Goal goal) {
    if (goal == null) {
      requestId = null;
    } else if (!goal.requestId().equals(requestId)) {
      requestId = goal.requestId();
      appliedNanos = loop.nanoTime();
      polledTimeoutMillis = OptionalLong.empty();
    }
  }

  void startTerm() {
    termStartNanos = loop.nanoTime();
  }

  /** A caller either counts its timeout down and its age up, or repeats the same request. */
  void recordPoll(CommandRequest request) {
    if (request.id().equals(requestId) && request.timeoutMillis() != CommandRequest.NO_TIMEOUT) {
      long countedMillis = Math.clamp(request.ageMillis(), 0, getElapsedMillis());
      // A request whose timeout has passed still carries 1 ms.
      long timeoutMillis = LongMath.saturatedAdd(request.timeoutMillis(), countedMillis - 1);
      polledTimeoutMillis =
          OptionalLong.of(Math.min(timeoutMillis, polledTimeoutMillis.orElse(Long.MAX_VALUE)));
    }
  }

  State getState(Goal goal) {
    if (goal.deadlineMillis() != Goal.NO_DEADLINE && polledTimeoutMillis.isPresent()) {
      return getElapsedMillis() >= polledTimeoutMillis.getAsLong() ? State.EXPIRED : State.RUNNING;
    }
    if (!goal.isExpired(loop.currentTimeMillis())) {
      return State.RUNNING;
    }
    return loop.hasElapsed(POLL_TIMEOUT, termStartNanos) ? State.EXPIRED : State.UNCERTAIN;
  }

  private long getElapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - appliedNanos);
  }
}
