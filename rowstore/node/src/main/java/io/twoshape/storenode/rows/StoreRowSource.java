package io.twoshape.storenode.rows;

import io.twoshape.client.TwoshapeClient;
import io.twoshape.client.routing.RouterSettings;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.row.RowProblem;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.ShardMap;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.driver.PlanCheck;
import io.twoshape.server.driver.RowSource;
import io.twoshape.server.driver.RowTransfer;
import io.twoshape.server.operator.OperatorClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A client of the running store, and the tables that the store had when the client connected. */
public final class StoreRowSource implements RowSource {
  private static final int PARALLEL_SCAN_COUNT_MAX = 16;

  private final ClusterDirectory directory;
  private final TwoshapeClient client;
  private final ShardMap map;
  private final Epoch epoch;

  public StoreRowSource(ClusterDirectory directory) {
    this.directory = directory;
    client = ClientCalls.connectClient(directory, RouterSettings.DEFAULT.timeout());
    var description = ClientCalls.callClient(client::describeCluster);
    map = description.map();
    epoch = description.epoch();
  }

  @Override
  public List<Table> listTables() {
    return epoch.tables();
  }

  @Override
  public List<PlanCheck> checkPlan(List<Plan> plans, PlanCheck.Options options) {
    return List.of(checkTable(Plan.requireOneTable(plans), options));
  }

  private PlanCheck checkTable(Plan plan, PlanCheck.Options options) {
    Table table =
        plan.attach(assumeRolledBack(plan.selectTable(epoch.tables())), epoch.number() + 1);
    RowSampler.Sample sample =
        ClientCalls.callClient(
            () ->
                new RowSampler(
                        map.getShardCount(), client.getTable(plan.table(), plan.from())::scanPage)
                    .sampleRows(options.sampleSize()));
    if (sample.rows().isEmpty()) {
      return new PlanCheck(table, List.of(), Map.of(), true, List.of());
    }
    DryRun dryRun = new DryRun(plan, table, sample.rows());
    long rowCount = estimateRowCount(sample);
    // The cluster reports one row count for all of its tables.
    String scope =
        sample.complete() || epoch.tables().size() == 1
            ? ""
            : " (an upper bound: the rows of all tables)";
    List<String> estimates = new ArrayList<>();
    estimates.add(
        String.format(
            Locale.ROOT, "Estimates for about %,d rows%s, before compression:", rowCount, scope));
    estimates.addAll(
        new MigrationEstimator(options, map, epoch.primarySite())
            .listEstimates(plan, rowCount, dryRun));
    return new PlanCheck(
        table, List.of(), dryRun.summarizeOutcomes(), sample.complete(), estimates);
  }

  @Override
  public void listProblemRows(Table table, RowProblem problem, Consumer<List<ProblemRow>> onPage) {
    ShardScans.scanShards(
        IntStream.range(0, map.getShardCount()).iterator(),
        PARALLEL_SCAN_COUNT_MAX,
        (shard, afterKey) -> client.scanProblemPage(table.name(), problem, shard, afterKey),
        rows -> onPage.accept(rows.stream().map(StoreRowSource::convertProblemRow).toList()));
  }

  void readOldShape(Table table) {
    getTransfer()
        .scanRows(
            table,
            table.shape(),
            IntStream.range(0, map.getShardCount()).iterator(),
            false,
            _ -> {});
  }

  @Override
  public RowTransfer getTransfer() {
    return new StoreRowTransfer(directory, client);
  }

  @Override
  public void close() {
    client.close();
  }

  private long estimateRowCount(RowSampler.Sample sample) {
    return sample.complete()
        ? sample.rows().size()
        : Math.max(
            sample.rows().size(), new OperatorClient(directory).getStatus().work().rowCount());
  }

  /** Lets an operator check a corrected plan before rolling back the running one. */
  private static Table assumeRolledBack(Table table) {
    return table.getReadableShapes().size() > 1 ? table.withStage(Migration.Stage.RETAINED) : table;
  }

  private static ProblemRow convertProblemRow(VersionedRow row) {
    return new ProblemRow(
        row.key(), row.version(), String.valueOf(row.columns().get(Operation.Scan.REASON_COLUMN)));
  }
}
