package io.twoshape.postgres;

import com.google.common.collect.Maps;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.row.RowProblem;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.catalog.EpochRecord;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.check.Waivers;
import io.twoshape.postgres.shape.PlanDryRun;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import io.twoshape.postgres.work.ProblemRows;
import io.twoshape.server.ClusterException;
import io.twoshape.server.driver.PlanCheck;
import io.twoshape.server.driver.RowSource;
import io.twoshape.server.driver.RowSource.ProblemRow;
import io.twoshape.server.driver.RowTransfer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Serves the commands that read a plan's rows, by connecting to the primaries of {@code epoch}. */
record PostgresRowSource(List<Shard> shards, Epoch epoch) implements RowSource {
  @Override
  public List<Table> listTables() {
    if (epoch.tables().isEmpty()) {
      throw new ClusterException("no migration has been started");
    }
    return epoch.tables();
  }

  @Override
  public List<PlanCheck> checkPlan(List<Plan> plans, PlanCheck.Options options) {
    PlanInspector inspector = new PlanInspector(plans, epoch);
    PlanInspector.Inspection inspection = inspector.inspectShards(shards, options.sampleSize());
    return IntStream.range(0, plans.size())
        .mapToObj(index -> describeTable(inspector, inspection, index, options))
        .toList();
  }

  private PlanCheck describeTable(
      PlanInspector inspector,
      PlanInspector.Inspection inspection,
      int tableIndex,
      PlanCheck.Options options) {
    PlanInspector.TableInspection part = inspection.parts().get(tableIndex);
    PlanDryRun.Sample sample = part.sample();
    Map<PlanCheck.Outcome, Long> counts =
        Map.of(
            PlanCheck.Outcome.TRANSLATED,
            sample.rowCount() - sample.lossyCount() - sample.failedCount(),
            PlanCheck.Outcome.LOSSY,
            sample.lossyCount(),
            PlanCheck.Outcome.FAILED,
            sample.failedCount());
    return new PlanCheck(
        inspector.attachPlans(inspection.tables()).get(tableIndex),
        part.findings().stream()
            .map(finding -> describeFinding(finding, inspection.waivers()))
            .toList(),
        Maps.transformValues(counts, count -> new PlanCheck.Rows(count, List.of())),
        sample.rowCount() < options.sampleSize() / shards.size(),
        inspector.describeOptions(shards.getFirst(), inspection, tableIndex));
  }

  @Override
  public void listProblemRows(Table table, RowProblem problem, Consumer<List<ProblemRow>> onPage) {
    boolean hasTwoShapes = false;
    for (Shard shard : shards) {
      try (SqlSession session =
          new SqlSession(
              shard.getUrl(epoch.primarySite()), "twoshape rows", Duration.ofMinutes(1))) {
        Optional<ShapeLayout> layout = findLayout(session, table);
        layout.ifPresent(found -> ProblemRows.listRows(session, found, problem, onPage));
        hasTwoShapes |= layout.isPresent();
      } catch (DatabaseException e) {
        throw new ClusterException(shard.locateMessage(epoch.primarySite(), e.getMessage()), e);
      }
    }
    if (!hasTwoShapes) {
      throw new ClusterException(
          "table " + table.name() + " has only one shape; query it with SQL");
    }
  }

  /** A database keeps both shapes while a committed contract waits for a row's correction. */
  private static Optional<ShapeLayout> findLayout(SqlSession session, Table table) {
    // A restored database can still have the plan of a migration that has ended.
    Table recorded =
        DriverSchema.isCreated(session)
            ? EpochRecord.readEpoch(session).findTable(table.name())
            : null;
    if (recorded != null
        && recorded.hasTwoReadableShapes()
        && recorded.retiredShapes().size() < table.retiredShapes().size()) {
      return ShapeLayout.findInstalled(session, recorded);
    }
    if (table.hasTwoReadableShapes()) {
      return Optional.of(ShapeLayout.read(session, table));
    }
    return table.migration() != null && table.migration().stage() == Migration.Stage.CONTRACTED
        ? ShapeLayout.findInstalled(session, table.withStage(Migration.Stage.FLIPPED))
        : Optional.empty();
  }

  @Override
  public RowTransfer getTransfer() {
    throw new ClusterException("on PostgreSQL, import and export rows with COPY or pg_dump");
  }

  @Override
  public void close() {}

  private static PlanCheck.Finding describeFinding(Finding finding, Waivers waivers) {
    return new PlanCheck.Finding(
        finding.check().getId(),
        waivers.isWaived(finding)
            ? PlanCheck.Severity.WAIVED
            : PlanCheck.Severity.valueOf(finding.check().getSeverity().name()),
        finding.object(),
        finding.message(),
        finding.remedy());
  }
}
