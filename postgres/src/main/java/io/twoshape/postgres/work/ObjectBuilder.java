package io.twoshape.postgres.work;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.shape.ConversionChecks;
import io.twoshape.postgres.shape.ForeignKeyGuard;
import io.twoshape.postgres.shape.NewObjects;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.TableLock;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Builds the {@link NewObjects} without blocking writes, and drops those of a rolled-back table.
 * The standby builds one once the stream says that the primary has it, so its rows satisfy it.
 */
final class ObjectBuilder extends Reconciler {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** A failed build has scanned the table, so the next one waits this many times as long. */
  private static final int FAILURE_DELAY_FACTOR = 10;

  private static final String LOCK_NOT_AVAILABLE = "55P03";
  private static final String BATCH_NOT_CURRENT = "TS001";

  /** {@code foreignKey} is the definition of one, and otherwise empty. */
  private record PendingObject(
      ShapeLayout layout,
      String suffix,
      String name,
      @Nullable String violation,
      String foreignKey) {}

  /** A statement without {@code lockedTable} can take long, and blocks no write. */
  private record Step(String statement, @Nullable String lockedTable) {}

  private final Supplier<WorkAssignment> assignment;
  private final Set<String> checkedSuffixes = new HashSet<>();
  private volatile WorkReport.Readiness readiness = WorkReport.Readiness.UNKNOWN;
  private List<Long> recordedVersion = List.of();
  private long retryNanos = System.nanoTime();

  ObjectBuilder(ShardTerm term, Supplier<WorkAssignment> assignment) {
    super(term, Duration.ofSeconds(30));
    this.assignment = assignment;
  }

  WorkReport.Readiness getReadiness() {
    return readiness;
  }

  @Override
  protected Duration runStep(Orders orders) {
    Epoch epoch = orders.epoch();
    if (epoch.sealed()) {
      return IDLE_DELAY;
    }
    long delayNanos = retryNanos - System.nanoTime();
    if (delayNanos > 0 && readiness.epoch() == epoch.number()) {
      return Duration.ofNanos(delayNanos);
    }
    Site primary = epoch.primarySite();
    String blocker = "";
    boolean hasRemains = false;
    if (epoch.tables().stream().anyMatch(Table::hasTwoReadableShapes)) {
      blocker = buildObjects(orders, primary);
      hasRemains = !dropObjects(epoch, primary);
      try {
        if (blocker.isEmpty()
            && assignment.get().streaming()
            && getSession(primary).queryBoolean("SELECT EXISTS (TABLE twoshape.new_objects)")) {
          blocker = buildObjects(orders, primary.getOther());
          hasRemains |= !dropObjects(epoch, primary.getOther());
        }
      } catch (DatabaseException e) {
        // An unreachable standby must not hold the gates.
        readiness = new WorkReport.Readiness(epoch.number(), "");
        throw e;
      }
    }
    readiness = new WorkReport.Readiness(epoch.number(), blocker);
    return blocker.isEmpty() && !hasRemains ? IDLE_DELAY : POLL_INTERVAL;
  }

  /** Returns why an object is missing at {@code site}, or an empty text. */
  private String buildObjects(Orders orders, Site site) {
    List<Table> tables = orders.listMigratingTables();
    if (tables.isEmpty()) {
      return "";
    }
    Epoch epoch = orders.epoch();
    SqlSession primary = getSession(epoch.primarySite());
    List<ShapeLayout> layouts = ShapeLayout.findAllInstalled(primary, tables).orElse(null);
    if (layouts == null) {
      return "the table's triggers are not installed yet";
    }
    boolean isPrimary = site == epoch.primarySite();
    // A definition that the new type does not allow would create a scratch table at each poll.
    List<Long> version = List.of(epoch.number(), assignment.get().databaseVersion());
    if (isPrimary && !version.equals(recordedVersion)) {
      layouts.forEach(
          layout ->
              new NewObjects(primary, layout, layouts).recordObjects(term.formatFence(epoch)));
      recordedVersion = version;
    }
    for (PendingObject object : listObjects(primary, layouts)) {
      String blocker = buildObject(orders, site, layouts, object);
      if (!blocker.isEmpty()) {
        return term.shard().locateMessage(site, object.layout().plan().locateMessage(blocker));
      }
      if (isPrimary) {
        markBuilt(epoch, layouts, object);
      }
    }
    return "";
  }

  /** The foreign keys come last, because one may reference another table's new index. */
  private static List<PendingObject> listObjects(SqlSession session, List<ShapeLayout> layouts) {
    return layouts.stream()
        .flatMap(
            layout ->
                session
                    .queryRows(
                        "SELECT suffix, final_name, violation, CASE kind WHEN 'f' THEN constraint_definition ELSE '' END FROM twoshape.new_objects WHERE %s ORDER BY final_name"
                            .formatted(NewObjects.formatFilter(layout)),
                        row ->
                            new PendingObject(
                                layout,
                                row.getString(1),
                                row.getString(2),
                                row.getString(3),
                                row.getString(4)))
                    .stream())
        .sorted(Comparator.comparing(object -> !object.foreignKey().isEmpty()))
        .toList();
  }

  private void markBuilt(Epoch epoch, List<ShapeLayout> layouts, PendingObject object) {
    if (!isBuiltAtPrimary(getSession(epoch.primarySite()), object)) {
      getSession(epoch.primarySite())
          .execute(
              term.formatFence(epoch)
                  + "UPDATE twoshape.new_objects SET is_built = true WHERE suffix = ?",
              object.suffix());
      // It may supersede another object.
      new NewObjects(getSession(epoch.primarySite()), object.layout(), layouts)
          .recordObjects(term.formatFence(epoch));
    }
  }

  private static boolean isBuiltAtPrimary(SqlSession session, PendingObject object) {
    return session.queryBoolean(
        "SELECT EXISTS (SELECT FROM twoshape.new_objects WHERE suffix = ? AND is_built)",
        object.suffix());
  }

  private String buildObject(
      Orders orders, Site site, List<ShapeLayout> layouts, PendingObject object) {
    SqlSession session = getSession(site);
    boolean isPrimary = site == orders.epoch().primarySite();
    if (!isPrimary && !isBuiltAtPrimary(session, object)) {
      return object.name() + " waits for the stream";
    }
    if (findStep(session, object).isEmpty()) {
      return "";
    }
    if (orders.work().paused()
        || !layouts.stream()
            .allMatch(layout -> new ConversionChecks(layout).isConverted(session))) {
      return object.name() + " is built after the conversion, unless the work is paused";
    }
    readiness =
        new WorkReport.Readiness(
            orders.epoch().number(),
            term.shard().locateMessage(site, object.name() + " is being built"));
    long startNanos = System.nanoTime();
    try {
      runWithoutTimeout(site, builder -> runSteps(builder, orders, layouts, object, isPrimary));
      return "";
    } catch (DatabaseException e) {
      if (e.getSqlState().equals(BATCH_NOT_CURRENT)) {
        throw e;
      }
      if (!e.getSqlState().equals(LOCK_NOT_AVAILABLE)) {
        checkedSuffixes.remove(object.suffix());
        retryNanos = System.nanoTime() + FAILURE_DELAY_FACTOR * (System.nanoTime() - startNanos);
        // An invalid unique index would go on refusing some writes.
        findStep(session, object)
            .filter(step -> step.statement().startsWith("DROP"))
            .ifPresent(step -> runWithoutTimeout(site, each -> each.execute(step.statement())));
        dropUnvalidatedCheck(session, orders.epoch(), object);
      }
      return "cannot build %s: %s".formatted(object.name(), e.getMessage());
    }
  }

  /**
   * A row that was committed after the query for violations fails the validation. The check would
   * refuse every update of that row.
   */
  private void dropUnvalidatedCheck(SqlSession session, Epoch epoch, PendingObject object) {
    session.execute(
        term.formatFence(epoch)
            + """
            SELECT twoshape.change_table(
              conrelid, format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname), true)
            FROM twoshape.new_objects
              JOIN pg_constraint ON conname = twoshape.format_pending_name(final_name, suffix)
            WHERE suffix = ? AND needs_validation AND contype = 'c' AND NOT convalidated AND coninhcount = 0
            """,
        object.suffix());
  }

  private void runSteps(
      SqlSession builder,
      Orders orders,
      List<ShapeLayout> layouts,
      PendingObject object,
      boolean checks) {
    String fence = term.formatFence(orders.epoch());
    builder.execute(
        """
        SELECT set_config('default_tablespace', coalesce(tablespace_name, ''), false)
        FROM twoshape.new_objects WHERE suffix = ?
        """,
        object.suffix());
    for (Optional<Step> next = findStep(builder, object);
        next.isPresent();
        next = findStep(builder, object)) {
      Step step = next.get();
      if (checks && !step.statement().startsWith("DROP") && checkedSuffixes.add(object.suffix())) {
        requireNoViolation(builder, object);
      }
      if (step.lockedTable() == null) {
        builder.execute(fence);
        builder.executeVerbatim(step.statement());
      } else {
        builder.execute(
            fence
                + formatParentLock(layouts, object)
                + "SELECT twoshape.change_table(?::regclass, ?, true)",
            step.lockedTable(),
            step.statement()
                + ";"
                + new ForeignKeyGuard(object.layout()).formatMissingGuards(step.lockedTable()));
      }
    }
  }

  /** A foreign key's statement would lock its two tables in an order that clients may not have. */
  private static String formatParentLock(List<ShapeLayout> layouts, PendingObject object) {
    return layouts.stream()
        .filter(layout -> !layout.equals(object.layout()))
        .filter(
            layout ->
                object.foreignKey().contains(" REFERENCES " + layout.stored().quoteName() + "("))
        .map(parent -> TableLock.formatLocks(List.of(object.layout(), parent)))
        .collect(Collectors.joining());
  }

  /**
   * Even before its validation, a constraint would refuse the old version's updates of such a row.
   */
  private static void requireNoViolation(SqlSession session, PendingObject object) {
    if (object.violation() != null) {
      List<String> keys =
          ProblemRows.listViolatingKeys(session, object.layout(), object.violation(), 1);
      if (!keys.isEmpty()) {
        throw new DatabaseException(
            "row %s violates it; correct the rows that 'migrate rows --failed' lists"
                .formatted(keys.getFirst()));
      }
    }
  }

  private static Optional<Step> findStep(SqlSession session, PendingObject object) {
    return session
        .queryRows(
            """
            SELECT step.* FROM twoshape.new_objects AS object, twoshape.plan_build_step(?::regclass, object) AS step
            WHERE suffix = ? AND statement IS NOT NULL
            """,
            row -> new Step(row.getString(1), row.getString(2)),
            object.layout().stored().quoteName(),
            object.suffix())
        .stream()
        .findFirst();
  }

  /**
   * A rolled-back table must accept every write of the old version. Returns false if a table's lock
   * is not available.
   */
  private boolean dropObjects(Epoch epoch, Site site) {
    SqlSession session = getSession(site);
    List<ShapeLayout> layouts = new ArrayList<>();
    StringBuilder removals = new StringBuilder();
    for (ShapeLayout layout : ShapeLayout.listInstalled(session, epoch)) {
      String attempt = layout.table().isRolledBack() ? "false" : NewObjects.formatFilter(layout);
      List<String> keptSuffixes =
          session.queryTexts("SELECT suffix FROM twoshape.new_objects WHERE " + attempt);
      if (session.queryBoolean(
          "SELECT EXISTS (SELECT FROM twoshape.list_new_objects(?::regclass) WHERE suffix <> ALL (?::text[]))",
          layout.stored().quoteName(),
          keptSuffixes)) {
        layouts.add(layout);
        removals.append(NewObjects.formatRemoval(layout, keptSuffixes));
      }
    }
    if (!layouts.isEmpty()
        && layouts.stream()
            .allMatch(layout -> TableLock.findHolder(session, layout.stored()).isEmpty())) {
      session.execute(term.formatFence(epoch) + TableLock.formatLocks(layouts) + removals);
    }
    return layouts.isEmpty();
  }
}
