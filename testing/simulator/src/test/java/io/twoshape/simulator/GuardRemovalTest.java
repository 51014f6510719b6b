package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.nio.file.Path;
import java.util.EnumSet;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Shows that the simulator can fail: without any one guard, random seeds break the matching
 * invariant.
 */
class GuardRemovalTest {
  private static final int SEED_COUNT_MAX = 2000;

  enum Guard {
    EPOCH_CHECK(
        "store.serving.RequestGate",
        "call.isWrite() && call.request().epoch() < epoch.number()",
        "false",
        "VALID_HISTORY.*stale epoch accepted.*"),
    BACKFILL_VERSION_CHECK(
        "store.storage.TableStorage",
        "!moved && runningStep != null",
        "false",
        "(CLEAN_VERIFICATION|CONVERGED_REPLICAS|VALID_HISTORY).*"),
    INHERITED_CONSTRAINT(
        "plan.TableExpansion",
        "inherited.translateConstraint(constraint)",
        "inherited.translateConstraint(constraint).filter(constraint::equals)",
        "VALID_HISTORY.*mixes unparsed text.*"),
    NULL_EQUALS_ABSENT(
        "plan.record.ShapeView",
        "changed.set(slots[i], cells.hasValue(slots[i]));",
        "changed.set(slots[i]);",
        "VALID_HISTORY.*"),
    CARRIED_EDIT("plan.record.CellGroup", "if (edited == null)", "if (true)", "VALID_HISTORY.*"),
    CLEARING_PATCH(
        "plan.record.UnparsedGuard",
        "isCleared(cells, patch)",
        "false",
        "VALID_HISTORY.*clears the address.*"),
    DRAIN_PROOF(
        "orchestrator.EpochTracker",
        "standby.isReached()",
        "context.getEpoch().sealed()",
        "SINGLE_WRITABLE_SITE.*"),
    DECISION_COMPARE_AND_SET(
        "orchestrator.log.ControlLog",
        "expectedEpoch == state.getEpoch().number()",
        "true",
        "UNIQUE_EPOCH.*"),

    DEDUPLICATION(
        "store.serving.RequestGate",
        "writes.replyIfDuplicate(call, write)",
        "false",
        "APPLIED_ONCE.*"),
    MIRRORED_WRITE(
        "store.serving.MirrorHandler",
        "log.close();",
        "",
        "(FENCED_CHANGE|IDENTICAL_STREAMS|APPLIED_ONCE).*"),
    BOOTSTRAP_PERMIT(
        "raft.MultiRaft",
        "guard::runWhenPermitted",
        "Runnable::run",
        "(IDENTICAL_LOGS|SINGLE_LEADER).*"),
    VERSION_FLOOR(
        "store.state.VersionFloors", "raised.put(table.id(), position);", "", "VALID_HISTORY.*"),
    REMOVED_COLUMN_TOMBSTONE(
        "plan.record.CellGroup", "cells.addTombstone(targetSlots[0]);", "", "VALID_HISTORY.*"),
    DISCARD_STORES_SOURCE(
        "plan.record.TableMapper",
        "discarded && !operations.isEmpty()",
        "false",
        "VALID_HISTORY.*"),
    NODE_RELAY(
        "rpc.relay.RelayingNetwork",
        "relayId = link.getRelayId();",
        "relayId = 0;",
        "(PROGRESS|VALID_HISTORY).*"),
    HUNG_DISK_DETECTION("raft.MultiRaft", "node.isDiskHung()", "false", "PROGRESS.*"),
    READ_INDEX(
        "raft.consensus.Replica",
        "leader.confirmRead(onConfirmed);",
        "onConfirmed.accept(true);",
        "VALID_HISTORY.*"),
    FSYNC_BEFORE_ACKNOWLEDGEMENT(
        "raft.log.WriteAheadLog", "target.sync();", "", "(IDENTICAL_LOGS|SINGLE_LEADER).*"),
    REWRITE_AFTER_FAILED_FSYNC(
        "raft.log.LogReplay",
        "file.write(0, content, 0, Math.min(lastLength, readableLength));",
        "",
        "(IDENTICAL_LOGS|SINGLE_LEADER).*"),
    CHECKPOINT_BINDING(
        "lsm.StoreFiles",
        "checkpointIds.contains(checkpointId)",
        "true",
        "(CLEAN_VERIFICATION|CONVERGED_REPLICAS|VALID_HISTORY).*"),
    BOOT_RECORD_COMPARISON(
        "raft.log.BootRecord",
        "previous.syncPoint().isReachedBy(writeAheadLog.getSyncPoint())",
        "(matchedGroupIds.addAll(previous.groups().stream().map(GroupState::groupId).toList()) | true)",
        "(IDENTICAL_LOGS|SINGLE_LEADER).*"),
    PROMOTED_VERSION_RANGE(
        "store.state.ShardState", "promote.computePosition() - 1", "0", "UNIQUE_VERSION.*"),
    NAMED_LOSSES(
        "orchestrator.promotion.PromotionPlanner",
        "owned && !allSealed",
        "true",
        "VALID_HISTORY.*"),
    RESTART_CONFIRMATION(
        "store.control.PromotionWatch",
        "private boolean confirmed;",
        "private boolean confirmed = true;",
        "VALID_HISTORY.*"),
    RESTART_RECOVERY(
        "raft.consensus.Recovery",
        "this.trustDisk = trustDisk;",
        "this.trustDisk = false; floor = LogPosition.EMPTY;",
        "(IDENTICAL_LOGS|SINGLE_LEADER).*");

    private final String className;
    private final String original;
    private final String replacement;
    private final String expectedFailure;

    Guard(String className, String original, String replacement, String expectedFailure) {
      this.className = className;
      this.original = original;
      this.replacement = replacement;
      this.expectedFailure = expectedFailure;
    }

    /** Only some seeds lose a site. */
    long selectSeed(long index) {
      return EnumSet.of(PROMOTED_VERSION_RANGE, NAMED_LOSSES, RESTART_CONFIRMATION).contains(this)
          ? index * Simulation.SITE_LOSS_SEED_INTERVAL
          : index;
    }

    boolean isExpected(Throwable failure) {
      return failure != null
          && String.valueOf(failure.getMessage()).matches("(?s)" + expectedFailure);
    }
  }

  @ParameterizedTest
  @EnumSource
  @Execution(ExecutionMode.CONCURRENT)
  void simulatorCatchesTheRemovalOf(Guard guard, @TempDir Path outputDirectory) throws Exception {
    try (PatchedClassLoader patched =
        PatchedClassLoader.compilePatch(
            guard.className, guard.original, guard.replacement, outputDirectory)) {
      int batchSize = Runtime.getRuntime().availableProcessors();
      for (long firstSeed = 1;
          firstSeed <= SEED_COUNT_MAX;
          firstSeed += Math.min(firstSeed, batchSize)) {
        OptionalLong failingSeed =
            LongStream.range(firstSeed, firstSeed + Math.min(firstSeed, batchSize))
                .parallel()
                .map(guard::selectSeed)
                .filter(seed -> guard.isExpected(patched.runSeed(seed)))
                .min();
        if (failingSeed.isPresent()) {
          long seed = failingSeed.getAsLong();
          System.out.printf("without %s, seed %d fails%n", guard, seed);
          assertThat(Simulation.runOneEnding(seed, null).failure())
              .as("seed %d with the guard", seed)
              .isNull();
          return;
        }
      }
    }
    fail("none of %d seeds failed with %s", SEED_COUNT_MAX, guard.expectedFailure);
  }
}
