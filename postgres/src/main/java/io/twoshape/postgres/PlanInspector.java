package io.twoshape.postgres;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.plan.operation.AddColumn;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.check.Waivers;
import io.twoshape.postgres.replication.MoveChecks;
import io.twoshape.postgres.shape.PartialTransforms;
import io.twoshape.postgres.shape.PlanTrial;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.TableLock;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Reads a plan's table from the catalog, and finds what would stop the plan. It changes nothing.
 */
final class PlanInspector {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int VERSION_MIN = 15;

  /**
   * What one shard, or all, say about a plan.
   *
   * @param table the table before the plan
   */
  record Inspection(Table table, List<Finding> findings, Waivers waivers, PlanTrial.Sample sample) {
    List<String> blockers() {
      return waivers.listBlockers(findings);
    }
  }

  private final Plan plan;
  private final Epoch epoch;
  private final Waivers waivers;

  /** During a migration, {@code plan} is inspected as an amendment. */
  PlanInspector(Plan plan, Epoch epoch) {
    this.plan = plan;
    this.epoch = epoch;
    waivers = Waivers.parsePlan(plan);
  }

  /** Throws {@link InvalidInputException} if the plan is invalid, or a primary cannot be read. */
  Inspection inspectShards(List<Shard> shards, int sampleRowCount) {
    List<Inspection> inspections =
        shards.stream()
            .gather(
                Gatherers.mapConcurrent(
                    16,
                    shard ->
                        inspectShard(shard, shards, Math.ceilDiv(sampleRowCount, shards.size()))))
            .toList();
    Table table = inspections.getFirst().table();
    List<Finding> findings = new ArrayList<>();
    for (Shard shard : shards) {
      findings.addAll(inspections.get(shard.index()).findings());
      if (!describeColumns(inspections.get(shard.index()).table()).equals(describeColumns(table))) {
        findings.add(
            Check.SHARD_COLUMNS_DIFFER
                .createFinding(table.name())
                .addLocation(shard, epoch.primarySite()));
      }
    }
    return new Inspection(
        table,
        findings,
        waivers,
        inspections.stream()
            .map(Inspection::sample)
            .reduce(PlanTrial.Sample.NONE, PlanTrial.Sample::add));
  }

  private Inspection inspectShard(Shard shard, List<Shard> shards, int sampleRowCount) {
    Site site = epoch.primarySite();
    Map<Site, SqlSession> sessions = new EnumMap<>(Site.class);
    Function<Site, SqlSession> getSession =
        each ->
            sessions.computeIfAbsent(
                each, _ -> new SqlSession(shard.getUrl(each), "twoshape check", TIMEOUT));
    try {
      SqlSession session = getSession.apply(site);
      if (session.queryLong("SHOW server_version_num") < VERSION_MIN * 10_000L) {
        throw new DatabaseException("PostgreSQL " + VERSION_MIN + " or later is required");
      }
      if (DriverSchema.readControlRow(session, shard.formatIdentity(site))
              .filter(control -> control.epoch() < epoch.number())
              .isPresent()
          && !Transitions.isMigrating(epoch)) {
        throw new DatabaseException(
            "the database has not installed epoch "
                + epoch.number()
                + " yet; 'migrate status' shows why");
      }
      Table table = describeTable(session);
      Table attached = attachPlan(table);
      PlanTrial trial =
          plan.operations().isEmpty()
              ? null
              : new PlanTrial(session, ShapeLayout.read(session, attached));
      List<Finding> findings = new ArrayList<>();
      if (trial != null) {
        trial.listFindings().forEach(finding -> findings.add(finding.addLocation(shard, site)));
      }
      PlanTrial.Sample sample =
          trial != null && waivers.listBlockers(findings).isEmpty()
              ? trial.translateSample(sampleRowCount)
              : PlanTrial.Sample.NONE;
      if (trial != null
          && waivers.listBlockers(findings).isEmpty()
          && !Transitions.isMigrating(epoch)) {
        TableLock.findStartBlocker(session, trial.layout().stored())
            .ifPresent(finding -> findings.add(finding.addLocation(shard, site)));
      }
      boolean movesSite = plan.targetSite() == site.getOther();
      if (!Transitions.isMigrating(epoch)) {
        findings.addAll(
            ConnectionBudget.listFindings(
                session, shard, site, shards, movesSite || epoch.replicating()));
      }
      // An amendment starts no copy, even after a detach.
      if (movesSite && !epoch.replicating() && !Transitions.isMigrating(epoch)) {
        try {
          findings.addAll(
              ConnectionBudget.listFindings(
                  getSession.apply(site.getOther()), shard, site.getOther(), shards, movesSite));
          MoveChecks checks = new MoveChecks(shard, site, getSession);
          findings.addAll(checks.listCopyBlockers(shards, waivers));
          if (trial != null && !trial.layout().listTranslations().isEmpty()) {
            findings.addAll(checks.listConversionBlockers(trial.layout().stored().quoteName()));
          }
        } catch (DatabaseException e) {
          findings.add(
              Check.DATABASE_ERROR.createFinding(
                  "shard " + shard.index(), "shard " + shard.index() + ": " + e.getMessage()));
        }
      }
      return new Inspection(table, findings, waivers, sample);
    } catch (DatabaseException e) {
      throw plan.document()
          .find("table")
          .orElse(plan.document())
          .createError(shard.locateMessage(site, e.getMessage()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException();
    } finally {
      sessions.values().forEach(SqlSession::close);
    }
  }

  Table attachPlan(Table table) {
    Migration earlier = table.migration();
    if (earlier != null) {
      // An added column's value for the old shape is stored in the rows, where it looks like a
      // client's value.
      if (!listAddedDefaults(plan).containsAll(listAddedDefaults(Plan.restore(table, earlier)))
          || (plan.operations().isEmpty() && table.hasTwoReadableShapes())) {
        throw plan.document()
            .createError(
                "this plan changes an added column's default or old_shape_value, or drops every operation, of plan "
                    + earlier.planName()
                    + "; roll that back to baseline, and run 'migrate discard' first");
      }
      PartialTransforms.requireSameExpressions(Plan.restore(table, earlier), plan);
    } else {
      PartialTransforms.requireConnectedColumns(plan);
    }
    if (!Transitions.isMigrating(epoch)) {
      return plan.attach(table, epoch.number() + 1);
    }
    if (epoch.phase() != Phase.EXPAND) {
      throw plan.document()
          .createError(
              "a migration is in phase "
                  + epoch.phase()
                  + "; on PostgreSQL, its plan can be amended only in phase expand");
    }
    return plan.amend(table, epoch.number() + 1);
  }

  /**
   * The first plan names a table's shape. Between migrations its owner may change it, so its
   * columns are read again.
   */
  private Table describeTable(SqlSession session) {
    Table known =
        Optional.ofNullable(epoch.findTable(plan.table())).map(Table::finishMigration).orElse(null);
    if (known != null && Transitions.isMigrating(epoch)) {
      return known;
    }
    if (known != null && known.hasTwoReadableShapes()) {
      return SourceColumns.refreshTable(known, ShapeLayout.read(session, known).stored());
    }
    if (known != null && known.needsCleanup() && !plan.operations().isEmpty()) {
      throw new DatabaseException(
          "the last migration of table %1$s is not cleaned up; run 'migrate cleanup --table %1$s'"
              .formatted(plan.table()));
    }
    String shapeName = known == null ? plan.from() : known.shape().name();
    List<Column> columns = new ArrayList<>();
    if (!plan.table().equals(Plan.WHOLE_DATABASE)) {
      CatalogTable stored =
          CatalogTable.resolveTable(
              session, plan.table(), ShapeLayout.formatShapeSchema(plan.table(), shapeName));
      stored
          .columns()
          .forEach(column -> columns.add(SourceColumns.createColumn(columns.size() + 1, column)));
    }
    // The catalog protects the real key, which may have several columns.
    Column key = new Column(0, ShapeLayout.COLUMN_PREFIX + "key", ColumnType.TEXT, false);
    return new Table(
        known == null ? epoch.tables().size() + 1 : known.id(),
        plan.table(),
        key,
        new Shape(shapeName, List.copyOf(columns)),
        null,
        known == null ? List.of() : known.retiredShapes(),
        columns.size() + 1);
  }

  private static List<String> listAddedDefaults(Plan plan) {
    return plan.operations().stream()
        .flatMap(
            operation ->
                operation instanceof AddColumn add
                    ? Stream.of(
                        add.getTargets().getFirst().name() + Sql.quoteValue(add.getOldShapeValue()))
                    : Stream.empty())
        .toList();
  }

  private static Set<List<Object>> describeColumns(Table table) {
    return table.shape().columns().stream()
        .map(column -> List.<Object>of(column.name(), column.type(), column.nullable()))
        .collect(Collectors.toSet());
  }
}
