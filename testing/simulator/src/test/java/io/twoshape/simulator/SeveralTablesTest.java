package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.ShardMap;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.ClusterSettings;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.RandomChoices;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Submission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Migrates one table of several at a time, under batch writes and power losses. */
class SeveralTablesTest {
  private static final int KEY_COUNT = 20;

  /** The last acknowledged label of each row, by table and key. */
  private final Map<String, Map<String, Object>> labelsByTable = new TreeMap<>();

  private Harness harness;
  private RandomGenerator random;
  private UnrecordedClient client;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 10);
  }

  @Test
  void unconvertedRowsOfARolledBackTableBlockNoOtherMigration() {
    startCluster(1);
    createTable("orders");
    createTable("parcels");
    startMigration("orders");
    runCommand(new Command.Rollback(Phase.BASELINE, true));

    startMigration("parcels");
    runCommand(new Command.Advance(Phase.CONTRACT, true));

    assertRowsMatchWrites();
  }

  @Test
  void backfillAndPurgeTotalsCoverOnlyTheMigratedTable() {
    startCluster(1);
    createTable("orders");
    createTable("parcels");

    startMigration("parcels");
    harness.world.runFor(Duration.ofSeconds(10));

    Status.BackgroundWork work =
        harness.cluster.findLeader(Group.CONTROL).findControl().getStatus().work();
    int parcelCount = labelsByTable.get("parcels").size();
    assertThat(work.backfill().totalCount()).isEqualTo(parcelCount);
    assertThat(work.purge().totalCount()).isEqualTo(parcelCount);
    assertThat(work.rowCount()).isGreaterThan(parcelCount);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomMigrationsFinishAndKeepEveryTablesRows(long seed) {
    startCluster(seed);
    createTable("orders");
    for (int round = 0; round < 5; round++) {
      startMigration(RandomChoices.pickOne(random, List.copyOf(labelsByTable.keySet())));
      runCommand(
          new Command.Advance(
              RandomChoices.pickOne(
                  random, List.of(Phase.EXPAND, Phase.BACKFILL, Phase.SITE_CUTOVER)),
              true));
      if (round == 0 || random.nextInt(3) == 0) {
        createTable("table-" + round);
      }
      if (random.nextBoolean()) {
        runCommand(new Command.Advance(Phase.CONTRACT, true));
      } else {
        runCommand(new Command.Rollback(Phase.BASELINE, true));
      }
      if (random.nextInt(3) == 0
          && getEpoch().tables().stream().anyMatch(Table::hasTwoReadableShapes)) {
        harness.waitUntil(
            () -> !Transitions.isPurging(getEpoch()), () -> "the purge does not finish");
        runCommand(new Command.Discard(true));
      }
      if (random.nextInt(3) == 0 && getEpoch().replicating()) {
        runCommand(new Command.Detach());
      }
      assertRowsMatchWrites();
    }
  }

  private void startCluster(long seed) {
    SimWorld world = new SimWorld(seed);
    random = world.getRandom().split();
    harness = new Harness(world, ClusterSettings.draw(random));
    harness.cluster.getNodes().forEach(SimNode::allowDrops);
    harness.loadRows(List.of());
    client = new UnrecordedClient(harness, Site.A);
  }

  private void createTable(String name) {
    runCommand(
        new Command.CreateTables(
            "schema",
            "{table: %s, shape: v0, key: {name: id, type: text}, columns: [{name: label, type: text}, {name: c0, type: text}]}"
                .formatted(name)));
    labelsByTable.put(name, new TreeMap<>());
    writeBatches(KEY_COUNT);
  }

  /** Shape vN has column cN. A plan moves only the site, or renames or replaces that column. */
  private void startMigration(String tableName) {
    Table table = getEpoch().findTable(tableName).finishMigration();
    int number = table.retiredShapes().size();
    String plan;
    if (!table.hasTwoReadableShapes() && random.nextInt(4) == 0) {
      plan = "target_site: " + getEpoch().primarySite().getOther();
    } else {
      String operations =
          number % 2 == 1
              ? "{rename_column: {from: c%1$d, to: c%2$d}}"
              : "{drop_column: {column: c%1$d}}, {add_column: {column: c%2$d, type: text, default: added}}";
      plan =
          "to: v%d, target_site: %s, operations: [%s]"
              .formatted(
                  number + 1,
                  RandomChoices.pickOne(random, List.of(Site.values())),
                  operations.formatted(number, number + 1));
    }
    runCommand(
        new Command.Start(
            "plan", "{name: next, table: %s, from: v%d, %s}".formatted(tableName, number, plan)));
  }

  /** Runs {@code command} while a store node loses power, and then writes to every table. */
  private void runCommand(Command command) {
    SimNode node = RandomChoices.pickOne(random, harness.cluster.getNodes(NodeInfo.Role.STORE));
    Submission submission = harness.submitCommand(command);
    harness.world.runFor(RandomChoices.drawDuration(random, 1, 500));
    node.losePower();
    harness.world.schedule(
        RandomChoices.drawDuration(random, 10, 2000), () -> harness.cluster.restartNode(node));
    harness.awaitSuccess(submission);
    // The other rows stay unconverted until a backfill.
    writeBatches(KEY_COUNT / 2);
  }

  private void writeBatches(int keyCount) {
    labelsByTable.forEach(
        (table, labels) ->
            IntStream.range(0, getShardCount())
                .forEach(shard -> writeBatch(table, shard, keyCount, labels)));
  }

  private void writeBatch(String table, int shard, int keyCount, Map<String, Object> labels) {
    List<Mutation> batch = new ArrayList<>();
    for (int index = 0; index < keyCount; index++) {
      String key = "k" + index;
      if (ShardMap.computeShard(key, getShardCount()) != shard || random.nextBoolean()) {
        continue;
      }
      if (random.nextInt(4) == 0 && labels.remove(key) != null) {
        batch.add(new Mutation(Mutation.Kind.DELETE, key, Row.EMPTY, Mutation.ANY_VERSION));
      } else {
        labels.put(key, Long.toHexString(random.nextLong()));
        batch.add(
            new Mutation(
                Mutation.Kind.PUT, key, Row.of("label", labels.get(key)), Mutation.ANY_VERSION));
      }
    }
    if (!batch.isEmpty()) {
      String shape =
          RandomChoices.pickOne(random, getEpoch().findTable(table).getWritableShapes()).name();
      Result result =
          harness.awaitCallback(onResult -> client.write(table, shape, batch, onResult));
      assertThat(result).isInstanceOf(Result.Written.class);
    }
  }

  private void assertRowsMatchWrites() {
    labelsByTable.forEach(
        (table, labels) ->
            getEpoch()
                .findTable(table)
                .getReadableShapes()
                .forEach(shape -> assertThat(scanLabels(table, shape.name())).isEqualTo(labels)));
  }

  private Map<String, Object> scanLabels(String table, String shape) {
    Map<String, Object> labels = new TreeMap<>();
    Operation.Scan scan = new Operation.Scan("", KEY_COUNT + 1, false);
    client
        .scanShards(table, shape, scan)
        .forEach(row -> labels.put(row.key(), row.columns().get("label")));
    return labels;
  }

  private Epoch getEpoch() {
    return harness.epochs.getLatest();
  }

  private int getShardCount() {
    return harness.cluster.getSettings().shardCount();
  }
}
