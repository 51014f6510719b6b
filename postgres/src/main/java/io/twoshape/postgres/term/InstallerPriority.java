package io.twoshape.postgres.term;

import io.twoshape.core.epoch.Epoch;
import java.time.Duration;

/**
 * Decides when only the installers may use the databases: from a seal or the start of a term, until
 * every primary has the epoch and the clients have had time to return. That time grows with the
 * time that the installers took, so a slow machine gets more. Only one thread may use it.
 */
public final class InstallerPriority {
  /** A database that is down must not hold the other shards' steps. */
  static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(2);

  static final Duration RECOVERY_TIME_MIN = Duration.ofMillis(500);
  static final Duration RECOVERY_TIME_MAX = Duration.ofSeconds(3);

  private enum State {
    SEALED,
    INSTALLING,
    RECOVERING,
    INACTIVE
  }

  private final int shardCount;
  private final boolean followsHandover;
  private State state = State.INSTALLING;
  private boolean followsSeal;
  private int lastInstalledCount;
  private long startNanos;
  private long deadlineNanos;

  public InstallerPriority(int shardCount, Epoch firstEpoch, long nowNanos) {
    this.shardCount = shardCount;
    followsHandover = firstEpoch.primarySince() == firstEpoch.number() && firstEpoch.number() > 0;
    startNanos = nowNanos;
    deadlineNanos = nowNanos + PROGRESS_TIMEOUT.toNanos();
    updateState(firstEpoch, 0, nowNanos);
  }

  /** {@code installedCount} is the number of shards whose primary has {@code epoch}. */
  public void updateState(Epoch epoch, int installedCount, long nowNanos) {
    if (epoch.sealed()) {
      startNanos = state == State.SEALED ? startNanos : nowNanos;
      state = State.SEALED;
      followsSeal = true;
      return;
    }
    if (state == State.SEALED
        || (state == State.INSTALLING && installedCount > lastInstalledCount)) {
      state = State.INSTALLING;
      lastInstalledCount = installedCount;
      deadlineNanos = nowNanos + PROGRESS_TIMEOUT.toNanos();
    }
    if (state == State.INSTALLING && installedCount == shardCount) {
      state = State.RECOVERING;
      deadlineNanos = nowNanos + computeRecoveryNanos(nowNanos - startNanos);
    }
    if (nowNanos - deadlineNanos >= 0) {
      state = State.INACTIVE;
    }
  }

  public boolean isActive() {
    return state != State.INACTIVE;
  }

  /** Returns whether it is active because of a seal that this term has seen. */
  public boolean isActiveForSeal() {
    return isActive() && followsSeal;
  }

  private long computeRecoveryNanos(long installationNanos) {
    if (followsSeal) {
      return Math.clamp(
          installationNanos, RECOVERY_TIME_MIN.toNanos(), RECOVERY_TIME_MAX.toNanos());
    }
    // The previous leader may have failed before it had opened the site.
    return followsHandover ? RECOVERY_TIME_MIN.toNanos() : 0;
  }
}
