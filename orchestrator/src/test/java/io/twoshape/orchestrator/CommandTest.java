package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.WorkPriority;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.HistoryEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CommandTest {
  private record Legality(Command command, Set<Phase> phases) {}

  private static final Set<Phase> MIGRATING = EnumSet.range(Phase.EXPAND, Phase.SITE_CUTOVER);
  private static final Set<Phase> ALL_PHASES = EnumSet.allOf(Phase.class);
  private static final List<Legality> LEGALITIES =
      List.of(
          new Legality(ControlCluster.createPlan(1, Site.B), Set.of(Phase.BASELINE)),
          new Legality(ControlCluster.createPlan(2, Site.A), Set.of(Phase.CONTRACT)),
          new Legality(new Command.Advance(null, false), MIGRATING),
          new Legality(
              new Command.Advance(Phase.BACKFILL, false),
              EnumSet.range(Phase.EXPAND, Phase.BACKFILL)),
          new Legality(new Command.Rollback(null, false), MIGRATING),
          new Legality(
              new Command.Rollback(Phase.BACKFILL, false),
              EnumSet.range(Phase.BACKFILL, Phase.SITE_CUTOVER)),
          new Legality(new Command.Verify(), EnumSet.range(Phase.BACKFILL, Phase.CONTRACT)),
          new Legality(new Command.Detach(), Set.of(Phase.CONTRACT)),
          new Legality(new Command.Discard(true), Set.of()),
          new Legality(new Command.DisableOldShape(false), Set.of(Phase.SITE_CUTOVER)),
          new Legality(new Command.EnableOldShape(), Set.of()),
          new Legality(new Command.Cleanup(null), Set.of(Phase.CONTRACT)),
          new Legality(new Command.Cleanup("invoices"), Set.of()),
          new Legality(new Command.Cancel(), Set.of()),
          new Legality(ControlCluster.createSchema("invoices"), ALL_PHASES),
          new Legality(ControlCluster.createSchema("orders"), Set.of()),
          new Legality(ControlCluster.createSchema("invalid name"), Set.of()),
          new Legality(new Command.Pause(), ALL_PHASES),
          new Legality(new Command.Resume(), ALL_PHASES),
          new Legality(new Command.Throttle(5), ALL_PHASES),
          new Legality(new Command.Throttle(-1), Set.of()),
          new Legality(new Command.DrainNode(11), ALL_PHASES),
          new Legality(new Command.RemoveNode(99), Set.of()));

  private ControlCluster cluster = new ControlCluster(3);

  @ParameterizedTest
  @EnumSource
  void everyCommandSucceedsOrChangesNothingAndSaysWhy(Phase phase) {
    for (Legality legality : LEGALITIES) {
      cluster = new ControlCluster(3);
      settleAt(phase);
      assertOutcome(legality.command(), legality.phases().contains(phase));
    }
  }

  @Test
  void disabledOldShapeChangesOnlyWhichOfItsOwnCommandsIsLegal() {
    for (Legality legality : LEGALITIES) {
      cluster = new ControlCluster(3);
      cluster.migrateTo(Phase.SITE_CUTOVER);
      cluster.runCommand(new Command.DisableOldShape(false));
      cluster.runForSeconds(2);
      assertOutcome(
          legality.command(),
          switch (legality.command()) {
            case Command.DisableOldShape _ -> false;
            case Command.EnableOldShape _ -> true;
            default -> legality.phases().contains(Phase.SITE_CUTOVER);
          });
    }
  }

  private void assertOutcome(Command command, boolean legal) {
    if (legal) {
      cluster.runCommand(command);
      return;
    }
    List<Object> before = captureState();
    assertThat(cluster.awaitResult(cluster.createRequest(command)))
        .as("%s", command)
        .isInstanceOfSatisfying(
            CommandResult.Refused.class, refused -> assertThat(refused.reason()).isNotBlank());
    assertThat(captureState()).isEqualTo(before);
  }

  @ParameterizedTest
  @EnumSource
  void dryRunPredictsLegalityAndWritesNothing(Phase phase) {
    settleAt(phase);
    ControlNode leader = cluster.getLeader().node;
    List<Object> before = captureState();
    long commitIndex = leader.getGroupStatus().commitIndex();

    for (Legality legality : LEGALITIES) {
      if (legality.command() instanceof Command.Goal goal) {
        assertThat(previewCommand(goal))
            .isInstanceOf(
                legality.phases().contains(phase)
                    ? CommandResult.DryRun.class
                    : CommandResult.Refused.class);
      }
    }

    cluster.runForSeconds(1);
    assertThat(captureState()).isEqualTo(before);
    assertThat(leader.getGroupStatus().commitIndex()).isEqualTo(commitIndex);
  }

  @Test
  void planQueuedBehindAnotherIsAlsoCompiledOffTheLoop() {
    settleAt(Phase.BASELINE);
    ControlCluster.Member leader = cluster.getLeader();
    List<CommandResult> results = new ArrayList<>();
    leader.node.previewCommand(ControlCluster.createPlan(1, null), results::add);
    leader.node.previewCommand(ControlCluster.createPlan(1, Site.B), results::add);
    leader.process.getLoop().holdPool(EventLoop.Pool.BACKGROUND);
    cluster.runForSeconds(1);
    assertThat(results).hasSize(1);

    leader.process.getLoop().releasePool(EventLoop.Pool.BACKGROUND);

    cluster.runForSeconds(1);
    assertThat(results).hasSize(2).hasOnlyElementsOfType(CommandResult.DryRun.class);
  }

  @Test
  void dryRunListsTheClosedGatesOfEveryStep() {
    cluster.store.workHeld = true;
    cluster.store.idleTime = Duration.ZERO;
    settleAt(Phase.BACKFILL);

    var dryRun = (CommandResult.DryRun) previewCommand(new Command.Advance(Phase.CONTRACT, false));

    assertThat(dryRun.steps())
        .extracting(
            step -> step.gates().stream().filter(gate -> !gate.open()).map(Gate::name).toList())
        .containsExactly(
            List.of("backfill", "verification"),
            List.of("verification"),
            List.of("verification", "shape-quiet", "lossless"));
    assertThat(cluster.getStatus().nextStep()).isEqualTo(dryRun.steps().getFirst());
  }

  @Test
  void retryAtAnotherLeaderReturnsTheFirstResult() {
    CommandRequest premature = cluster.createRequest(new Command.Advance(null, false));
    CommandResult refusal = cluster.awaitResult(premature);
    cluster.migrateTo(Phase.EXPAND);
    CommandRequest advance = cluster.createRequest(new Command.Advance(null, false));
    CommandResult done = cluster.awaitResult(advance);

    cluster.getLeader().process.crash();

    assertThat(cluster.awaitResult(advance)).isEqualTo(done);
    assertThat(cluster.awaitResult(premature)).isEqualTo(refusal);
    assertThat(cluster.getEpoch().phase()).isEqualTo(Phase.DUAL_SHAPE);
  }

  @Test
  void secondOperatorLosesTheCompareAndSet() {
    cluster.migrateTo(Phase.EXPAND);
    long epoch = cluster.getEpoch().number();
    Command advance = new Command.Advance(null, false);

    cluster.assertDone(new CommandRequest("first", "bob", epoch, advance));

    cluster.assertRefused(
        new CommandRequest("second", "carol", epoch, advance), "expected epoch " + epoch);
    assertThat(cluster.getLeader().node.getHistory().getLast())
        .extracting(HistoryEntry::operator, HistoryEntry::action)
        .containsExactly("bob", "advance to dual-shape");
  }

  @Test
  void invalidPlanIsBadInputWithFileAndLine() {
    Command start =
        new Command.Start("typo.yaml", "name: move\ntable: order\nfrom: v1\ntarget_site: b\n");

    var refused = (CommandResult.Refused) cluster.awaitResult(cluster.createRequest(start));

    assertThat(refused.badInput()).isTrue();
    assertThat(refused.reason()).startsWith("typo.yaml:2:");
  }

  @Test
  void pauseThrottleAndPrioritySurviveFailover() {
    cluster.runCommand(new Command.Prioritize(WorkPriority.SPEED));
    cluster.runCommand(new Command.Pause());
    cluster.runCommand(new Command.Throttle(800));
    cluster.migrateTo(Phase.BACKFILL);

    cluster.getLeader().process.crash();

    cluster.runForSeconds(3);
    assertThat(cluster.getStatus().blocker()).startsWith("backfill: 0 of 8");
    assertThat(cluster.getStatus().work().throttleReason()).contains("paused");
    cluster.store.workHeld = true;
    CommandRequest advance = cluster.assertBlocked(new Command.Advance(null, true), "backfill");
    cluster.runCommand(new Command.Pause());
    cluster.store.workHeld = false;
    cluster.runForSeconds(3);
    assertThat(cluster.submitRequest(advance)).isInstanceOf(CommandResult.Waiting.class);
    cluster.runCommand(new Command.Resume());
    cluster.assertDone(advance);
    assertThat(cluster.store.workOrders.getLast().rowsPerSecondMax()).isEqualTo(100);
    assertThat(cluster.store.workOrders.getLast().priority()).isEqualTo(WorkPriority.SPEED);
    assertThat(cluster.getStatus().work().priority()).isEqualTo(WorkPriority.SPEED);
  }

  @Test
  void wipedOrCorruptControlNodeIsRestoredFromItsPeers() {
    settleAt(Phase.CONTRACT);
    ControlCluster.Member wiped = cluster.members.get(0);
    ControlCluster.Member corrupt = cluster.members.get(1);
    assertThat(corrupt.stateDisk.listFiles()).contains("control-state");
    cluster.wipeDisks(wiped);
    try (Disk.File file = corrupt.stateDisk.open("control-state")) {
      file.write(file.size() / 2, new byte[] {1, 2, 3}, 0, 3);
      file.sync();
    }

    cluster.restartMember(wiped);
    cluster.restartMember(corrupt);
    cluster.runForSeconds(5);

    List<HistoryEntry> history = cluster.getLeader().node.getHistory();
    assertThat(wiped.node.getHistory()).isEqualTo(history);
    assertThat(corrupt.node.getHistory()).isEqualTo(history);
    assertThat(wiped.node.getEpoch()).isEqualTo(cluster.getEpoch());
  }

  @Property(tries = 25, seed = "7")
  void migrationFinishesAfterRandomCommandsAndLeaderFaults(@ForAll long seed) {
    cluster = new ControlCluster(seed);
    SplittableRandom random = new SplittableRandom(seed);
    List<Command> commands =
        List.of(
            ControlCluster.createPlan(1, Site.B),
            new Command.Advance(Phase.SITE_CUTOVER, false),
            new Command.Rollback(null, false),
            new Command.Rollback(Phase.BASELINE, false),
            new Command.Verify(),
            new Command.Cancel(),
            new Command.Discard(true));
    for (int round = 0; round < 30; round++) {
      cluster.startCommand(commands.get(random.nextInt(commands.size())));
      cluster.world.runFor(Duration.ofMillis(random.nextInt(150)));
      ControlCluster.Member leader = cluster.getLeader();
      if (random.nextInt(4) == 0) {
        cluster.restartMember(leader);
      } else if (random.nextInt(4) == 0) {
        leader.process.pause();
        cluster.runForSeconds(1);
        leader.process.resume();
      }
    }

    cluster.runCommand(new Command.Rollback(Phase.BASELINE, false));
    cluster.migrateTo(Phase.CONTRACT);
    cluster.awaitPurge();
    assertThat(cluster.store.countWritableShards(Site.B)).isEqualTo(ScriptedStore.SHARD_COUNT);
  }

  private void settleAt(Phase phase) {
    cluster.migrateTo(phase);
    cluster.runForSeconds(2);
  }

  private CommandResult previewCommand(Command.Goal goal) {
    List<CommandResult> results = new ArrayList<>();
    cluster.getLeader().node.previewCommand(goal, results::add);
    if (goal instanceof Command.Start) {
      assertThat(results).as("results before the plan is compiled off the loop").isEmpty();
    }
    cluster.runForSeconds(1);
    return results.getFirst();
  }

  private List<Object> captureState() {
    return List.of(
        cluster.getEpoch(),
        cluster.store.map,
        cluster.store.workOrders.getLast(),
        cluster.getStatus().goal(),
        cluster.getLeader().node.getHistory());
  }
}
