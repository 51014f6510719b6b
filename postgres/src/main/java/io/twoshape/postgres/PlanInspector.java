package io.twoshape.postgres;

import com.google.common.collect.Streams;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Access;
import io.twoshape.plan.Plan;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.plan.operation.AddColumn;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import io.twoshape.plan.operation.RenameTable;
import io.twoshape.plan.operation.ReplaceDependents;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.catalog.ServerVersion;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.check.Waivers;
import io.twoshape.postgres.replication.MoveChecks;
import io.twoshape.postgres.shape.PartialTransforms;
import io.twoshape.postgres.shape.PlanDryRun;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.TableLock;
import io.twoshape.postgres.sql.Conflicts;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads a plan's tables from the catalog, and finds what would stop the plan. It changes nothing.
 */
final class PlanInspector {
  private static final int CONCURRENCY_PER_HOST = 16;

  /** Each inspection of a move runs pg_dump on this machine. */
  private static final int CONCURRENCY_MAX = 64;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /**
   * What one shard, or all, say about one table of a plan.
   *
   * @param table the table before the plan
   * @param findings those of the first table include the database's
   */
  record TableInspection(
      Plan plan, Table table, List<Finding> findings, PlanDryRun.Sample sample) {}

  /** {@code parts} are in the order of the plan's tables. */
  record Inspection(List<TableInspection> parts, Waivers waivers) {
    List<Table> tables() {
      return parts.stream().map(TableInspection::table).toList();
    }

    List<Finding> findings() {
      return parts.stream().flatMap(part -> part.findings().stream()).toList();
    }

    List<String> blockers() {
      return parts.stream()
          .flatMap(
              part ->
                  waivers.listBlockers(part.findings()).stream().map(part.plan()::locateMessage))
          .toList();
    }
  }

  private final List<Plan> plans;
  private final Epoch epoch;
  private final Waivers waivers;

  /** During a migration, {@code plans} are inspected as an amendment. */
  PlanInspector(List<Plan> plans, Epoch epoch) {
    this.plans = plans;
    this.epoch = epoch;
    waivers = Waivers.parsePlan(plans.getFirst());
  }

  /** Throws {@link InvalidInputException} if the plan is invalid, or a primary cannot be read. */
  Inspection inspectShards(List<Shard> shards, int sampleRowCount) {
    long hostCount = shards.stream().filter(shard -> shard.hostIndex() == 0).count();
    if (epoch.phase() == Phase.EXPAND) {
      Plan.requireSameTables(plans, Transitions.listChangingTables(epoch));
    }
    List<List<TableInspection>> inspections =
        shards.stream()
            .gather(
                Gatherers.mapConcurrent(
                    Math.clamp(CONCURRENCY_PER_HOST * hostCount, 1, CONCURRENCY_MAX),
                    shard ->
                        inspectShard(shard, shards, Math.ceilDiv(sampleRowCount, shards.size()))))
            .toList();
    return new Inspection(
        IntStream.range(0, plans.size())
            .mapToObj(
                index ->
                    combineShards(
                        shards, inspections.stream().map(parts -> parts.get(index)).toList()))
            .toList(),
        waivers);
  }

  private TableInspection combineShards(List<Shard> shards, List<TableInspection> inspections) {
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
    return new TableInspection(
        inspections.getFirst().plan(),
        table,
        findings,
        inspections.stream()
            .map(TableInspection::sample)
            .reduce(PlanDryRun.Sample.NONE, PlanDryRun.Sample::add));
  }

  /** The driver may be dropping an earlier migration's objects while they are read. */
  private List<TableInspection> inspectShard(Shard shard, List<Shard> shards, int sampleRowCount) {
    try {
      return Conflicts.callWithRetries(() -> tryInspection(shard, shards, sampleRowCount));
    } catch (DatabaseException e) {
      throw createError(plans.getFirst(), shard, e);
    }
  }

  private InvalidInputException createError(Plan plan, Shard shard, DatabaseException cause) {
    return plan.document()
        .find("table")
        .orElse(plan.document())
        .createError(shard.locateMessage(epoch.primarySite(), cause.getMessage()));
  }

  /** Throws {@link DatabaseException} only for a conflict. */
  private List<TableInspection> tryInspection(Shard shard, List<Shard> shards, int sampleRowCount) {
    Site site = epoch.primarySite();
    Map<Site, SqlSession> sessions = new EnumMap<>(Site.class);
    Function<Site, SqlSession> getSession =
        each ->
            sessions.computeIfAbsent(
                each, _ -> new SqlSession(shard.getUrl(each), "twoshape check", TIMEOUT));
    Plan plan = plans.getFirst();
    try {
      SqlSession session = getSession.apply(site);
      if (session.getMajorVersion() < ServerVersion.TABLE_CHANGE_MIN) {
        throw new DatabaseException(
            "PostgreSQL " + ServerVersion.TABLE_CHANGE_MIN + " or later is required");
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
      List<Table> tables = new ArrayList<>();
      for (Plan each : plans) {
        plan = each;
        tables.add(describeTable(session, plan, tables));
      }
      List<ShapeLayout> layouts = readLayouts(session, tables);
      List<TableInspection> parts = new ArrayList<>();
      for (int index = 0; index < plans.size(); index++) {
        plan = plans.get(index);
        List<Finding> found =
            layouts.isEmpty()
                ? List.of()
                : new PlanDryRun(session, layouts.get(index), layouts).listFindings();
        parts.add(
            new TableInspection(
                plan,
                tables.get(index),
                found.stream()
                    .map(finding -> finding.addLocation(shard, site))
                    .collect(Collectors.toCollection(ArrayList::new)),
                PlanDryRun.Sample.NONE));
      }
      // A table's dry run also uses the other tables.
      boolean isClear = new Inspection(parts, waivers).blockers().isEmpty();
      for (int index = 0; isClear && index < layouts.size(); index++) {
        TableInspection part = parts.get(index);
        plan = part.plan();
        PlanDryRun.Sample sample =
            new PlanDryRun(session, layouts.get(index), layouts).translateSample(sampleRowCount);
        parts.set(index, new TableInspection(plan, part.table(), part.findings(), sample));
        if (!Transitions.isMigrating(epoch)) {
          TableLock.findStartBlocker(session, layouts.get(index).stored())
              .ifPresent(finding -> part.findings().add(finding.addLocation(shard, site)));
        }
      }
      List<Finding> findings = parts.getFirst().findings();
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
          for (int index = 0; index < layouts.size(); index++) {
            if (!layouts.get(index).listTranslations().isEmpty()) {
              parts
                  .get(index)
                  .findings()
                  .addAll(checks.listConversionBlockers(layouts.get(index).stored().quoteName()));
            }
          }
        } catch (DatabaseException e) {
          if (e.isConflict()) {
            throw e;
          }
          findings.add(
              Check.DATABASE_ERROR.createFinding(
                  "shard " + shard.index(), "shard " + shard.index() + ": " + e.getMessage()));
        }
      }
      return parts;
    } catch (DatabaseException e) {
      throw e.isConflict() ? e : createError(plan, shard, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException();
    } finally {
      sessions.values().forEach(SqlSession::close);
    }
  }

  /** Returns none for a plan without operations. */
  private List<ShapeLayout> readLayouts(SqlSession session, List<Table> tables) {
    List<Table> attached = attachPlans(tables);
    List<ShapeLayout> layouts =
        plans.getFirst().operations().isEmpty()
            ? List.of()
            : ShapeLayout.readAll(session, attached);
    Set<String> names = new HashSet<>();
    for (ShapeLayout layout : layouts) {
      // The tables a.b and a_b would share their views' schema.
      String viewName =
          layout.usesView() ? "the schema " + layout.getViewSchema() : layout.quoteViewName();
      for (String name : List.of(layout.stored().quoteName(), viewName)) {
        if (!names.add(name)) {
          throw layout
              .plan()
              .document()
              .get("table")
              .createError("the plan has " + name + " twice");
        }
      }
    }
    return layouts;
  }

  List<Table> attachPlans(List<Table> tables) {
    return Streams.zip(plans.stream(), tables.stream(), this::attachPlan).toList();
  }

  private Table attachPlan(Plan plan, Table table) {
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
      if (table.hasTwoReadableShapes()) {
        requireSameStoredColumns(plan, Plan.restore(table, earlier));
      }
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

  /** The access decides the stored names, and without a view a renamed column has a copy. */
  private static void requireSameStoredColumns(Plan plan, Plan earlier) {
    if (!listContractSteps(plan).equals(listContractSteps(earlier))) {
      throw plan.document()
          .createError(
              "this plan changes the rename_table of plan %s, or more than the 'functions' of its replace_dependents; roll that back to baseline, and run 'migrate discard' first"
                  .formatted(earlier.name()));
    }
    if (plan.access() != earlier.access()
        || (plan.access() == Access.TABLE
            && !listRenames(plan).containsAll(listRenames(earlier)))) {
      throw plan.document()
          .createError(
              "this plan changes 'access', or with 'access: table' a rename, of plan %s; roll that back to baseline, and run 'migrate discard' first"
                  .formatted(earlier.name()));
    }
  }

  /** The first attempt has created the view with the new name, and has tried the SQL. */
  private static List<Optional<?>> listContractSteps(Plan plan) {
    return List.of(
        plan.findOperation(RenameTable.class).map(RenameTable::getNewName),
        plan.findOperation(ReplaceDependents.class)
            .map(
                each ->
                    List.of(
                        each.getSql(),
                        each.listNames("views"),
                        each.listNames("triggers"),
                        each.listNames("policies"))));
  }

  private static List<List<List<String>>> listRenames(Plan plan) {
    return plan.operations().stream()
        .filter(PlanOperation::sharesCell)
        .map(each -> List.of(each.getInputNames(Direction.UP), each.getOutputNames(Direction.UP)))
        .toList();
  }

  /**
   * Returns a line for each access, which says whether the table with {@code tableIndex} on {@code
   * shard} allows it, and one for each index and constraint of a replaced column.
   */
  List<String> describeOptions(Shard shard, Inspection inspection, int tableIndex) {
    Table table = inspection.tables().get(tableIndex);
    if (plans.getFirst().operations().isEmpty()) {
      return List.of();
    }
    try (SqlSession session =
        new SqlSession(shard.getUrl(epoch.primarySite()), "twoshape check", TIMEOUT)) {
      List<ShapeLayout> layouts = readLayouts(session, inspection.tables());
      ShapeLayout layout = layouts.get(tableIndex);
      List<String> lines = new ArrayList<>();
      // An earlier attempt has fixed the access.
      for (Access access : table.hasTwoReadableShapes() ? new Access[0] : Access.values()) {
        List<ShapeLayout> changed = new ArrayList<>(layouts);
        changed.set(tableIndex, layout.withAccess(access));
        lines.add(
            describeAccess(
                layout.plan(), new PlanDryRun(session, changed.get(tableIndex), changed)));
      }
      if (inspection.blockers().isEmpty()) {
        lines.addAll(new PlanDryRun(session, layout, layouts).describeDependents());
      }
      return lines;
    }
  }

  private String describeAccess(Plan plan, PlanDryRun dryRun) {
    ShapeLayout layout = dryRun.layout();
    List<String> blockers = waivers.listBlockers(dryRun.listFindings());
    try {
      if (blockers.isEmpty()) {
        var _ = dryRun.translateSample(0);
      }
    } catch (InvalidInputException e) {
      blockers = List.of(String.valueOf(e.getMessage()));
    }
    Access access = layout.plan().access();
    String result =
        layout.usesView()
            ? "possible. The new version needs search_path = %s, %s."
                .formatted(
                    Sql.formatList(
                        dryRun.planLayouts().stream().filter(ShapeLayout::usesView).toList(),
                        ShapeLayout::getViewSchema),
                    layout.stored().schema())
            : "possible. The new version needs no setting.";
    return "Access %s%s: %s"
        .formatted(
            access.name().toLowerCase(Locale.ROOT),
            access == plan.access() ? " (this plan's)" : "",
            blockers.isEmpty() ? result : "not possible. " + blockers.getFirst());
  }

  /**
   * The first plan names a table's shape. Between migrations its owner may change it, so its
   * columns are read again. {@code earlier} are the plan's preceding tables.
   */
  private Table describeTable(SqlSession session, Plan plan, List<Table> earlier) {
    Table known =
        Optional.ofNullable(epoch.findTable(plan.table())).map(Table::finishMigration).orElse(null);
    if (known != null && Transitions.isMigrating(epoch)) {
      return known;
    }
    if (known != null && known.hasTwoReadableShapes()) {
      return SourceColumns.refreshTable(ShapeLayout.read(session, known));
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
        known == null
            ? Stream.concat(epoch.tables().stream(), earlier.stream())
                    .mapToInt(Table::id)
                    .max()
                    .orElse(0)
                + 1
            : known.id(),
        plan.table(),
        key,
        new Shape(shapeName, List.copyOf(columns)),
        null,
        known == null ? List.of() : known.retiredShapes(),
        columns.size() + 1,
        known == null ? 0 : known.shapeAttempt());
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
