package io.twoshape.orchestrator.api;

import io.twoshape.core.codec.Tag;
import io.twoshape.core.epoch.EpochSummary;
import java.util.List;

/** The answer to a {@link CommandRequest} or to a dry run. */
public sealed interface CommandResult {
  /** The command has taken effect. */
  @Tag(1)
  record Done(EpochSummary epoch, String message) implements CommandResult {}

  /**
   * The command was illegal, failed, was cancelled or replaced, or ended with its last epoch still
   * pending.
   *
   * @param badInput whether the cause is the command's own content, such as an invalid plan
   */
  @Tag(2)
  record Refused(String reason, boolean badInput) implements CommandResult {}

  /** The command is still running. Submit the same request again to keep waiting. */
  @Tag(3)
  record Waiting(EpochSummary epoch, String blocker) implements CommandResult {}

  /** Submit the same request to {@code leaderId}, which is 0 during an election. */
  @Tag(4)
  record NotLeader(int leaderId) implements CommandResult {}

  /** The steps that a command would take, with their gates as they stand now. */
  @Tag(5)
  record DryRun(List<GatedStep> steps) implements CommandResult {}
}
