package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * Plants each defect of the delegation, and requires an invariant to catch it in a schedule of
 * {@link DelegationScheduleTest}. Random seeds rarely reach these schedules.
 */
class DelegationDefectTest {
  enum Defect {
    PROOF_BY_LATER_EPOCH(
        "store.control.DrainReporter",
        "status.epoch() == sealNumber",
        "status.epoch() >= sealNumber",
        "abortInTheStreamIsNoDrainProof"),
    PROOF_FROM_ONE_SHARD(
        "orchestrator.DeciderLeader",
        "drainedShards.cardinality() == state.getMembership().shardCount()",
        "true",
        "abortInTheStreamIsNoDrainProof"),
    REFUSAL_AFTER_THE_SEAL(
        "store.ShardLeader",
        "log.getProposedEpoch().number() == abort.number() - 2",
        "true",
        "sealedSourceStaysSealedWhileTheHandoverIsUnknown"),
    ABORT_ON_TIMEOUT(
        "orchestrator.PendingDelegation",
        "withdrawalReason = reason;",
        "recorder.recordAbort(reason);",
        "sealedSourceStaysSealedWhileTheHandoverIsUnknown"),
    BOTH_LOGS_DECIDE(
        "orchestrator.SealDecider",
        "delegation == null && !handoverProposed",
        "!handoverProposed",
        "controlLeaderDoesNotDecideOnItsOwnDrainProofs"),
    RESTARTED_FOUNDER(
        "orchestrator.DeciderReplica",
        "decider.founderNonces().contains(nonce) && ",
        "",
        "voterOnAnEmptyDiskDoesNotForgetTheHandover"),
    SEAL_WHILE_VOTERS_MOVE(
        "orchestrator.membership.ControlVoters",
        "return !status.changingMembership()",
        "return true || !status.changingMembership()",
        "noSealCommitsWhileTheVotersMove"),
    NO_RESTART_RECOVERY(
        "raft.consensus.Recovery",
        "this.trustDisk = trustDisk;",
        "this.trustDisk = false; floor = LogPosition.EMPTY;",
        "voterOnAnOldDiskDoesNotForgetTheHandover");

    private final String className;
    private final String original;
    private final String replacement;
    private final String scheduleName;

    Defect(String className, String original, String replacement, String scheduleName) {
      this.className = className;
      this.original = original;
      this.replacement = replacement;
      this.scheduleName = scheduleName;
    }
  }

  @ParameterizedTest
  @EnumSource
  void invariantCatches(Defect defect, @TempDir Path outputDirectory) throws Exception {
    try (PatchedClassLoader patched =
        PatchedClassLoader.compilePatch(
            defect.className, defect.original, defect.replacement, outputDirectory)) {
      Object test =
          ReflectionSupport.newInstance(patched.loadClass(DelegationScheduleTest.class.getName()));
      invokeMethod(test, "loadRows");
      invokeMethod(test, "reachReadFlip");

      assertThatThrownBy(() -> invokeMethod(test, defect.scheduleName))
          .hasMessageMatching(
              "(?s)(UNIQUE_EPOCH|SINGLE_WRITABLE_SITE|IDENTICAL_LOGS|SETTLED_VOTERS).*");
    }
  }

  private static void invokeMethod(Object test, String name) {
    ReflectionSupport.invokeMethod(
        ReflectionSupport.findMethod(test.getClass(), name).orElseThrow(), test);
  }
}
