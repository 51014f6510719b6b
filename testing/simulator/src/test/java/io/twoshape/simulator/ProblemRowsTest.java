package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.RowProblem;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.RandomChoices;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.control.ControlMessage;
import io.twoshape.store.state.ShardChange;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that a plan cannot translate, or whose old value it loses. */
class ProblemRowsTest {
  private static final String TABLE = "codes";
  private static final String SCHEMA =
      "{table: codes, shape: v1, key: {name: id, type: text}, columns: [{name: code, type: text}]}";
  private static final Command.Start START =
      new Command.Start(
          "plan",
          """
          name: code-to-integer
          table: codes
          from: v1
          to: v2
          target_site: b
          operations:
            - transform:
                columns: [code]
                into: [{name: code, type: integer}]
                up: {code: int(code)}
                down: {code: string(code)}
          """);
  private static final Command CONTRACT = new Command.Advance(Phase.CONTRACT, true);
  private static final String LOSSY_CODE = "00420";

  private Harness harness;
  private RandomGenerator random;
  private UnrecordedClient client;

  @Test
  void lossyRowsAreListedAndRefuseContractUntilTheyAreCorrected() {
    startCluster(1, 2);
    writeCode("v1", "before", LOSSY_CODE);
    writeCode("v1", "deleted", "+1");
    writeCode("v1", "exact", "420");
    advanceTo(Phase.READ_FLIP);
    writeCode("v1", "after", "007");

    assertThat(awaitRefusal(CONTRACT)).startsWith("lossless: 3 rows");
    assertThat(listProblems(RowProblem.LOSSY))
        .containsOnlyKeys("before", "deleted", "after")
        .containsEntry("before", "{\"code\":\"00420\"} is recovered as {\"code\":\"420\"}");

    writeCode("v1", "before", "420");
    writeCode("v2", "after", 8L);
    assertThat(awaitRefusal(CONTRACT)).startsWith("lossless: 1 row ");
    writeCode("v1", "deleted", null);
    harness.runCommand(CONTRACT);
    assertThat(harness.changes.getChanges(0))
        .filteredOn(ShardChange.BeginVerification.class::isInstance)
        .hasSize(1);
  }

  @Test
  void untranslatableRowsAreAllReportedAndVerifyReturns() {
    startCluster(1, 2);
    List.of("a", "b", "c", "d", "e").forEach(key -> writeCode("v1", key, "n/a"));
    writeCode("v1", "lossy", LOSSY_CODE);
    advanceTo(Phase.EXPAND);
    assertThat(listProblems(RowProblem.FAILED)).containsOnlyKeys("a", "b", "c", "d", "e");
    assertThat(listProblems(RowProblem.LOSSY)).containsOnlyKeys("lossy");

    assertThat(awaitRefusal(CONTRACT)).startsWith("the plan cannot translate 5 rows");
    List.of("a", "b", "c", "d").forEach(key -> writeCode("v1", key, "1"));
    assertThat(awaitRefusal(new Command.Verify()))
        .startsWith("the plan cannot translate 1 row (e)");
    assertThat(awaitRefusal(CONTRACT)).startsWith("the plan cannot translate 1 row (e)");
    assertThat(listProblems(RowProblem.FAILED)).containsOnlyKeys("e");

    writeCode("v1", "e", "2");
    harness.runCommand(new Command.Verify());
    harness.runCommand(new Command.Advance(Phase.CONTRACT, true, false, true));
  }

  @Test
  void fenceOutlastsALeaderWhoseSuccessorHasAnOlderOrder() {
    startCluster(1, 1);
    advanceTo(Phase.SITE_CUTOVER);
    harness.world.runFor(Duration.ofSeconds(3));
    SimNode leader = harness.cluster.findLeader(new Group(Site.B, 0));
    Set<Integer> heldNodeIds = new HashSet<>();
    harness.cluster.getNodes(NodeInfo.Role.STORE).forEach(node -> heldNodeIds.add(node.getId()));
    MessageFilter orders =
        harness
            .world
            .getNetwork()
            .hold(
                message ->
                    message.protocol().equals(ControlMessage.PROTOCOL)
                        && heldNodeIds.contains(message.to())
                        && (message.to() != leader.getId() || isContracted()));
    Submission contract = harness.submitCommand(CONTRACT);
    harness.waitUntil(this::isContracted, contract::toString);

    leader.losePower();
    CompletableFuture<Result> write = startWrite("v1", "late", LOSSY_CODE);
    writeCode("v1", "exact", "420");
    harness.world.runFor(Duration.ofSeconds(2));
    assertThat(write).isNotDone();

    orders.release();
    assertShapeRetired(write);
  }

  @Test
  @ExpectedFailure("a lossy write is answered")
  void lossyWriteIsAnsweredIfTheControlLogStopsBehindTheFence() {
    startCluster(1, 1);
    advanceTo(Phase.SITE_CUTOVER);
    SimNode leader = harness.cluster.findLeader(new Group(Site.B, 0));
    Submission contract = harness.submitCommand(CONTRACT);
    harness.waitUntil(
        () -> leader.findReplica(0).state().getLoss().fenceId() != 0, contract::toString);
    harness.cluster.getNodes(NodeInfo.Role.CONTROL).forEach(SimNode::losePower);

    CompletableFuture<Result> write = startWrite("v1", "late", LOSSY_CODE);
    harness.world.runFor(Duration.ofSeconds(2));

    assertThat(write).as("a lossy write is answered").isDone();
  }

  @Test
  void uncommittedFenceAlreadyDefersALossyWrite() {
    startCluster(1, 1);
    advanceTo(Phase.SITE_CUTOVER);
    harness.world.runFor(Duration.ofSeconds(3));
    writeCode("v1", "exact", "420");
    SimNode leader = harness.cluster.findLeader(new Group(Site.B, 0));
    List<Integer> replicaIds =
        harness.cluster.getNodes(NodeInfo.Role.STORE, Site.B).stream().map(SimNode::getId).toList();
    MessageFilter acknowledgements =
        harness
            .world
            .getNetwork()
            .hold(message -> message.to() == leader.getId() && replicaIds.contains(message.from()));
    harness.submitCommand(CONTRACT);
    harness.world.runFor(Duration.ofMillis(80));

    CompletableFuture<Result> write = startWrite("v1", "late", LOSSY_CODE);
    harness.world.runFor(Duration.ofMillis(20));
    assertThat(leader.findReplica(0).state().getLoss().fenceId()).isZero();
    acknowledgements.release();

    assertShapeRetired(write);
  }

  @Test
  void lossyWriteAndContractNeverBothSucceed() {
    Set<Boolean> outcomes = new HashSet<>();
    for (long seed = 1; seed <= 60; seed++) {
      startCluster(seed, 2);
      advanceTo(Phase.SITE_CUTOVER);
      harness.world.runFor(Duration.ofSeconds(3));
      writeCode("v1", "raced", "1");

      Submission contract = harness.submitCommand(CONTRACT);
      if (random.nextBoolean()) {
        schedulePowerLoss(150);
      }
      harness.world.runFor(Duration.ofMillis(random.nextInt(100)));
      Result result = awaitResult(startWrite("v1", "raced", LOSSY_CODE));
      harness.waitUntil(contract::isFinished, contract::toString);

      assertThat(result instanceof Result.Written)
          .as("seed %d: %s; %s", seed, result, contract)
          .isNotEqualTo(isContracted());
      outcomes.add(isContracted());
    }
    assertThat(outcomes).containsOnly(true, false);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void countStaysExactUnderWritesAndPowerLosses(long seed) {
    startCluster(seed, 2);
    Set<String> lossyKeys = new HashSet<>();
    for (Command command :
        List.of(
            START,
            new Command.Advance(Phase.READ_FLIP, true),
            new Command.Rollback(Phase.DUAL_SHAPE, true),
            new Command.Advance(Phase.SITE_CUTOVER, true),
            new Command.Verify(),
            new Command.Rollback(Phase.READ_FLIP, true))) {
      Submission submission = harness.submitCommand(command);
      schedulePowerLoss(500);
      for (int writeCount = 0;
          writeCount < 40 || (writeCount < 2000 && !submission.isFinished());
          writeCount++) {
        String key = "k" + random.nextInt(30);
        String code = new String[] {LOSSY_CODE, "420", null}[random.nextInt(3)];
        writeCode("v1", key, code);
        lossyKeys.remove(key);
        if (LOSSY_CODE.equals(code)) {
          lossyKeys.add(key);
        }
      }
      harness.awaitSuccess(submission);
      harness.world.runFor(Duration.ofSeconds(6));

      assertThat(listProblems(RowProblem.LOSSY).keySet()).isEqualTo(lossyKeys);
      boolean counted = harness.epochs.getLatest().phase().compareTo(Phase.READ_FLIP) >= 0;
      assertThat(
              harness
                  .cluster
                  .findLeader(Group.CONTROL)
                  .findControl()
                  .getStatus()
                  .work()
                  .lossyCount())
          .isEqualTo(counted ? lossyKeys.size() : Status.UNKNOWN);
    }
  }

  @Test
  void restoredShardPurgesARowThatOnlyAnEarlierPlanTranslates() {
    startCluster(1, 2);
    writeCode("v1", "failed", "n/a");
    String plan = START.planText();
    harness.runCommand(new Command.Start("plan", plan.replace("int(code)", "size(code)")));
    harness.runCommand(new Command.Advance(Phase.SITE_CUTOVER, true));
    harness.runCommand(new Command.Amend("plan", plan));
    assertThat(awaitRefusal(CONTRACT)).startsWith("the plan cannot translate 1 row");

    contractAndRestoreStoreNodes("failed");

    assertThat(client.scanShards(TABLE, "v2", new Operation.Scan("", 100, false, null)))
        .extracting(row -> row.columns().get("code"))
        .containsExactly(3L);
    assertThat(listProblems(RowProblem.LOSSY).get("failed").toString()).contains("n/a");
    // This verification includes the table, and reports a record with a retired cell.
    harness.runCommand(
        new Command.Start("plan", Shipments.PLANS.getFirst().replace("site: b", "site: a")));
    harness.runCommand(new Command.Advance(Phase.READ_FLIP, true));
  }

  @Test
  void restoredShardKeepsALossyValueThatNoContractHasAccepted() {
    startCluster(1, 1);
    writeCode("v1", "lossy", LOSSY_CODE);
    advanceTo(Phase.SITE_CUTOVER);
    SimNode node = harness.cluster.findLeader(new Group(Site.B, 0));
    int tableId = harness.epochs.getLatest().findTable(TABLE).id();
    Supplier<String> readRecord =
        () ->
            new String(
                node.findReplica(0).state().getStorage().getTable(tableId).get("lossy"),
                StandardCharsets.ISO_8859_1);
    assertThat(readRecord.get()).contains(LOSSY_CODE);

    contractAndRestoreStoreNodes("lossy");

    assertThat(readRecord.get()).as("records with the lossy value").contains(LOSSY_CODE);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void restoredShardListsAKeptValueUntilAPatchReplacesIt(
      boolean acceptsLoss, boolean finishesPurge) {
    startCluster(1, 2);
    writeCode("v1", "lossy", LOSSY_CODE);
    writeCode("v1", "exact", "420");
    advanceTo(Phase.SITE_CUTOVER);
    Runnable restore = RestoredPurgeScheduleTest.backUpStoreNodes(harness);
    writeCode("v1", "lossy", "7");
    if (!finishesPurge) {
      harness.runCommand(new Command.Pause());
    }
    harness.runCommand(new Command.Advance(Phase.CONTRACT, true, false, acceptsLoss));
    harness.world.runFor(Duration.ofSeconds(5));
    assertThat(Transitions.isPurging(harness.epochs.getLatest())).isNotEqualTo(finishesPurge);

    restore.run();
    writeCode("v2", "lossy", 420L);
    harness.runCommand(new Command.Resume());
    harness.waitUntil(
        () -> !Transitions.isPurging(harness.epochs.getLatest()), () -> "the purge never ends");
    writeCode("v2", "lossy", 420L);

    assertThat(listProblems(RowProblem.LOSSY))
        .isEqualTo(
            acceptsLoss
                ? Map.of()
                : Map.of(
                    "lossy",
                    "the purge kept the old values {\"code\":\"00420\"} until a patch names the columns [code]"));
    CompletableFuture<Result> patch = new CompletableFuture<>();
    client.write(
        TABLE,
        "v2",
        List.of(
            new Mutation(Mutation.Kind.PATCH, "lossy", Row.of("code", 420L), Mutation.ANY_VERSION)),
        patch::complete);
    assertThat(awaitResult(patch)).isInstanceOf(Result.Written.class);
    assertThat(listProblems(RowProblem.LOSSY)).isEmpty();
  }

  @Test
  @ExpectedFailure("the status names the kept values")
  void statusNamesTheValuesThatARestoredShardHasKept() {
    startCluster(1, 2);
    writeCode("v1", "lossy", LOSSY_CODE);
    advanceTo(Phase.SITE_CUTOVER);
    Runnable restore = RestoredPurgeScheduleTest.backUpStoreNodes(harness);
    writeCode("v1", "lossy", "7");
    harness.runCommand(CONTRACT);
    harness.waitUntil(
        () -> !Transitions.isPurging(harness.epochs.getLatest()), () -> "the purge never ends");

    restore.run();
    writeCode("v2", "lossy", 420L);
    harness.world.runFor(Duration.ofSeconds(10));

    assertThat(listProblems(RowProblem.LOSSY)).containsOnlyKeys("lossy");
    assertThat(harness.cluster.findLeader(Group.CONTROL).findControl().getStatus().problems())
        .as("the status names the kept values")
        .anyMatch(problem -> problem.contains("migrate rows --lossy"));
  }

  @Test
  void checkedContractNeedsNoScanForLossyRows() {
    startCluster(1, 1);
    writeCode("v1", "exact", "420");
    advanceTo(Phase.CONTRACT);

    assertThat(harness.changes.getChanges(0))
        .filteredOn(ShardChange.InstallEpoch.class::isInstance)
        .isNotEmpty()
        .noneMatch(change -> ((ShardChange.InstallEpoch) change).keepsLoss());
  }

  /** The backup precedes the correction of the row that the contract's gates refuse. */
  private void contractAndRestoreStoreNodes(String refusedKey) {
    Runnable restore = RestoredPurgeScheduleTest.backUpStoreNodes(harness);
    writeCode("v1", refusedKey, "7");
    harness.runCommand(new Command.Verify());
    harness.runCommand(CONTRACT);
    harness.waitUntil(
        () -> !Transitions.isPurging(harness.epochs.getLatest()), () -> "the purge never ends");
    harness.world.runFor(Duration.ofSeconds(1));
    restore.run();
    harness.world.runFor(Duration.ofSeconds(10));
  }

  private void startCluster(long seed, int shardCount) {
    SimWorld world = new SimWorld(seed);
    random = world.getRandom().split();
    harness = new Harness(world, ScriptedCluster.createSettings(shardCount));
    harness.loadRows(List.of());
    client = new UnrecordedClient(harness, Site.B);
    harness.runCommand(new Command.CreateTables("schema", SCHEMA));
  }

  private void advanceTo(Phase phase) {
    harness.runCommand(START);
    harness.runCommand(new Command.Advance(phase, true));
  }

  private boolean isContracted() {
    return harness.epochs.getLatest().phase() == Phase.CONTRACT;
  }

  /** Restarts the leader of the control log or of a primary shard. */
  private void schedulePowerLoss(int delayMillisMax) {
    harness.world.schedule(
        Duration.ofMillis(random.nextInt(delayMillisMax)),
        () -> {
          Group shard = new Group(harness.epochs.getLatest().primarySite(), random.nextInt(2));
          SimNode node = harness.cluster.findLeader(random.nextInt(3) == 0 ? Group.CONTROL : shard);
          if (node != null) {
            node.losePower();
            harness.world.schedule(
                RandomChoices.drawDuration(random, 10, 1000),
                () -> harness.cluster.restartNode(node));
          }
        });
  }

  private void assertShapeRetired(CompletableFuture<Result> write) {
    assertThat(awaitResult(write))
        .isInstanceOfSatisfying(
            Result.Refused.class,
            refused -> assertThat(refused.code()).isEqualTo(ErrorCode.SHAPE_RETIRED));
  }

  private String awaitRefusal(Command command) {
    Submission submission = harness.submitCommand(command);
    harness.waitUntil(submission::isFinished, submission::toString);
    assertThat(submission.getLastResult()).isInstanceOf(CommandResult.Refused.class);
    return ((CommandResult.Refused) submission.getLastResult()).reason();
  }

  /** Writes the row, or deletes it if {@code code} is null. */
  private void writeCode(String shape, String key, Object code) {
    Result result = awaitResult(startWrite(shape, key, code));
    if (!(result instanceof Result.Refused refused && refused.code() == ErrorCode.NOT_FOUND)) {
      assertThat(result).isInstanceOf(Result.Written.class);
    }
  }

  private CompletableFuture<Result> startWrite(String shape, String key, Object code) {
    CompletableFuture<Result> result = new CompletableFuture<>();
    Mutation mutation =
        code == null
            ? ScriptedCluster.createDelete(key)
            : ScriptedCluster.createPut(key, "code", code);
    client.write(TABLE, shape, List.of(mutation), result::complete);
    return result;
  }

  private Result awaitResult(CompletableFuture<Result> result) {
    harness.waitUntil(result::isDone, () -> "a write never completes");
    return result.join();
  }

  private Map<String, Object> listProblems(RowProblem problem) {
    Map<String, Object> reasons = new TreeMap<>();
    client
        .scanShards(TABLE, null, new Operation.Scan("", 100, false, problem))
        .forEach(row -> reasons.put(row.key(), row.columns().get(Operation.Scan.REASON_COLUMN)));
    return reasons;
  }
}
