package io.twoshape.testkit.scenario;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fault that is injected during a step and undone before the next.
 *
 * @param kinds one is drawn each time the step runs, as is one of {@code targets}
 * @param shard the shard that a leader or follower target refers to; null to draw one
 * @param delay the time from {@code trigger} to the injection
 * @param duration the time from the injection until it is undone
 * @param slowLink the conditions of {@link Kind#SLOW_LINK}
 */
public record Fault(
    List<Kind> kinds,
    List<Target> targets,
    @Nullable Integer shard,
    Trigger trigger,
    Duration delay,
    Duration duration,
    Scenario.Link slowLink) {

  /** What goes wrong. */
  public enum Kind {
    KILL,
    FREEZE,
    RESTART,
    WIPE,
    RESTORE_DISK,
    ADD_NODE,
    DRAIN_NODE,
    ISOLATE,
    CUT_LINK,
    SLOW_LINK;

    public boolean needsTarget() {
      return this != CUT_LINK && this != SLOW_LINK;
    }

    boolean worksOnPostgres() {
      return this == KILL || this == FREEZE || this == RESTART || !needsTarget();
    }

    public boolean needsLinkEmulation() {
      return this == ISOLATE || !needsTarget();
    }

    public boolean needsLocalProcess() {
      return this != DRAIN_NODE && !needsLinkEmulation();
    }
  }

  /**
   * A node, by its role when the step starts. The source is the primary site, the target the other.
   */
  public enum Target {
    CONTROL_LEADER,
    CONTROL_FOLLOWER,
    SOURCE_LEADER,
    SOURCE_FOLLOWER,
    TARGET_LEADER,
    TARGET_FOLLOWER,
    PGBOUNCER,
    ROUTER;

    public boolean isControlNode() {
      return this == CONTROL_LEADER || this == CONTROL_FOLLOWER;
    }

    boolean existsOn(boolean postgres) {
      return postgres
          ? this != SOURCE_FOLLOWER && this != TARGET_FOLLOWER
          : this != PGBOUNCER && this != ROUTER;
    }
  }

  /** The event that starts the delay. */
  public enum Trigger {
    STEP_START,
    NEW_EPOCH,
    SEAL,
    DECISION
  }
}
