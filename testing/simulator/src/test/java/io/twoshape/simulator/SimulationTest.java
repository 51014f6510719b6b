package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int QUICK_SEED_COUNT = 100;

  @Test
  void quickSeedsPassAndReachTheRarePaths() {
    SimulationBatch batch =
        SimulationBatch.run(
            1, QUICK_SEED_COUNT, Math.min(4, Runtime.getRuntime().availableProcessors()), _ -> {});
    assertThat(batch.getFailures()).isEmpty();
    assertThat(batch.getCoverage().getCounts())
        .containsKeys(
            "command: Amend",
            "command: Cleanup",
            "command: Detach",
            "command: DisableOldShape",
            "command: EnableOldShape",
            "command: Discard",
            "command: RemoveNode",
            "command: Pause",
            "command: both a rollback and a finish after the faults",
            "command: replayed with the default gates",
            "fault: long site link",
            "fault: slow disk",
            "fault: standby machines lost permanently",
            "fault: corrupt disk",
            "fault: empty disk",
            "fault: old disk",
            "fault: node stopped by a disk error",
            "fault: site power loss",
            "phase: contract to expand",
            "phase: expand to baseline",
            "promotion: lost acknowledged writes",
            "promotion: lost site stopped",
            "raft: control snapshot installed",
            "raft: store snapshot installed",
            "store: repeated site copy",
            "store: rewrite lost a race to a write",
            "store: sessions evicted",
            "switch: aborted",
            "switch: delegated",
            "switch: to site a",
            "switch: voters at the source",
            "write: OUTCOME_UNKNOWN");
  }

  @Test
  void seedReplaysExactlyWithAndWithoutTracing() {
    Set<Long> fingerprints = new HashSet<>();
    for (long seed = 1; seed <= 3; seed++) {
      long fingerprint = Simulation.run(seed, null).fingerprint();
      List<String> trace = new ArrayList<>();
      assertThat(Simulation.run(seed, trace::add).fingerprint()).isEqualTo(fingerprint);
      assertThat(trace).anyMatch(line -> line.contains("fault starts"));
      fingerprints.add(fingerprint);
    }
    assertThat(fingerprints).hasSize(3);
  }
}
