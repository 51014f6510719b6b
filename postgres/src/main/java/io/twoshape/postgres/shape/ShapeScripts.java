package io.twoshape.postgres.shape;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.operation.AddColumn;
import io.twoshape.plan.operation.PlanOperation;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** Generates the DDL that brings a table to the stage of its migration. */
public final class ShapeScripts {
  /** The prefix of a constraint that contract adds unvalidated, to avoid a scan under its lock. */
  public static final String CONSTRAINT_PREFIX = "twoshape_";

  /**
   * One transaction's DDL.
   *
   * @param preparation the locks and checks, for the primary only
   * @param changes the statements for both sites
   */
  public record Script(String preparation, String changes) {
    public static final Script EMPTY = new Script("", "");

    Script append(Script next) {
      return new Script(preparation + next.preparation, changes + next.changes);
    }
  }

  private final ShapeLayout layout;
  private final String table;
  private final String functionSchema;
  private final String viewSchema;

  private ShapeScripts(ShapeLayout layout) {
    this.layout = layout;
    table = layout.stored().quoteName();
    functionSchema = ShapeLayout.formatFunctionSchema(layout.table());
    viewSchema = Sql.quoteName(layout.getViewSchema());
  }

  /** Returns what the database lacks for {@code epoch}, whichever epoch it has now. */
  public static Script planEpoch(SqlSession session, Epoch epoch) {
    return epoch.tables().stream()
        .map(table -> planTable(session, table))
        .reduce(Script.EMPTY, Script::append);
  }

  /** Returns the statements that start or stop refusing lossy writes. */
  public static String planLossFence(ShapeLayout layout, boolean fenced) {
    TriggerFunction.Mode mode =
        fenced ? TriggerFunction.Mode.REFUSE_LOSS : selectMode(layout.migration());
    return new ShapeScripts(layout).formatLocks(false)
        + new TriggerFunction(layout, mode).formatCreation();
  }

  /** Returns the attempt, mode and view schema of the installed trigger; empty if there is none. */
  public static List<String> readInstallation(SqlSession session, Table table) {
    return session.queryTexts(
        "SELECT string_to_table(obj_description(to_regnamespace(?), 'pg_namespace'), ' ')",
        ShapeLayout.formatFunctionSchema(table));
  }

  private static Script planTable(SqlSession session, Table table) {
    Migration migration = table.migration();
    if (migration == null) {
      return planNotNullColumns(session, table);
    }
    List<String> installed = readInstallation(session, table);
    if (migration.target().name().equals(table.shape().name())
        || (installed.isEmpty() && !(table.hasTwoReadableShapes() && !table.isRolledBack()))) {
      return Script.EMPTY;
    }
    if (table.isRolledBack()) {
      // The trigger stays, and a plan that cannot be installed must not block its own rollback.
      return new Script(
          "",
          "UPDATE twoshape.control SET ended_attempt = greatest(ended_attempt, "
              + migration.attempt()
              + ");");
    }
    ShapeScripts scripts = new ShapeScripts(ShapeLayout.read(session, table));
    if (table.hasTwoReadableShapes() && installed.equals(scripts.describeInstallation())) {
      return Script.EMPTY;
    }
    boolean wasOpen =
        !installed.isEmpty() && !installed.contains(TriggerFunction.Mode.RECORD_FAILURES.name());
    Script removal =
        new Script(
            scripts.formatLocks(wasOpen),
            installed.isEmpty() ? "" : scripts.formatRemoval(installed.getLast()));
    return removal.append(
        switch (migration.stage()) {
          case EXPANDED, RETAINED ->
              new Script("", scripts.formatColumns() + scripts.formatInstallation(session));
          case DUAL, FLIPPED ->
              new Script(scripts.formatConversionCheck(), scripts.formatInstallation(session));
          case CONTRACTED -> new Script("", scripts.formatContract(session));
          case DISCARDED -> new Script("", scripts.formatDiscard());
        });
  }

  /** Once the purge has validated a check, SET NOT NULL needs no scan. */
  private static Script planNotNullColumns(SqlSession session, Table table) {
    List<String> changes =
        session.queryTexts(
            """
            SELECT format('ALTER TABLE %s ALTER %I SET NOT NULL; ALTER TABLE %1$s DROP CONSTRAINT %3$I;', conrelid::regclass, attname, conname)
            FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = conkey[1] WHERE starts_with(conname, ?) AND conislocal
            """,
            formatNotNullPrefix(table));
    return new Script("SET LOCAL lock_timeout = '50ms';", String.join("", changes));
  }

  private static String formatNotNullPrefix(Table table) {
    return CONSTRAINT_PREFIX + "not_null_" + table.id() + "_";
  }

  private static TriggerFunction.Mode selectMode(Migration migration) {
    return migration.stage() == Migration.Stage.DUAL || migration.stage() == Migration.Stage.FLIPPED
        ? TriggerFunction.Mode.REFUSE_FAILURES
        : TriggerFunction.Mode.RECORD_FAILURES;
  }

  private List<String> describeInstallation() {
    return List.of(
        Long.toString(layout.migration().attempt()),
        selectMode(layout.migration()).name(),
        layout.getViewSchema());
  }

  /**
   * The first lock blocks no client, and cancels autovacuum after deadlock_timeout. Clients queue
   * behind the second, so it fails early. It takes an open view before its table, as they do.
   */
  private String formatLocks(boolean viewOpen) {
    return "SET LOCAL lock_timeout = '2s'; LOCK %s IN SHARE UPDATE EXCLUSIVE MODE; SET LOCAL lock_timeout = '50ms'; LOCK %s;\n"
        .formatted(table, viewOpen ? layout.quoteViewName() : table);
  }

  /** Dropping the functions drops the triggers. */
  private String formatRemoval(String installedViewSchema) {
    return "DROP VIEW %s.%s; %sDROP SCHEMA %s CASCADE;\n"
        .formatted(
            Sql.quoteName(installedViewSchema),
            Sql.quoteName(layout.stored().name()),
            layout.table().getReadableShapes().contains(layout.migration().target())
                    && installedViewSchema.equals(layout.getViewSchema())
                ? ""
                : formatDropIfEmpty(installedViewSchema),
            functionSchema);
  }

  private static String formatDropIfEmpty(String schema) {
    return "DO "
        + Sql.quoteText(
            "BEGIN DROP SCHEMA IF EXISTS "
                + Sql.quoteName(schema)
                + "; EXCEPTION WHEN dependent_objects_still_exist THEN END")
        + ";\n";
  }

  private String formatColumns() {
    StringBuilder script = new StringBuilder();
    BiConsumer<CatalogColumn, String> addColumn =
        (column, options) ->
            script.append(
                "ALTER TABLE %s ADD COLUMN IF NOT EXISTS %s %s%s;\n"
                    .formatted(table, column.quoteName(), column.type(), options));
    for (PlanOperation operation : layout.plan().operations()) {
      for (CatalogColumn target : layout.listTargets(operation)) {
        if (operation instanceof AddColumn) {
          addColumn.accept(
              target, " DEFAULT " + target.defaultValue() + (target.nullable() ? "" : " NOT NULL"));
        } else if (!operation.sharesCell()) {
          addColumn.accept(target, "");
        }
      }
    }
    layout.listTranslations().forEach(translation -> addColumn.accept(translation.origin(), ""));
    return script.toString();
  }

  private String formatInstallation(SqlSession session) {
    TriggerFunction.Mode mode = selectMode(layout.migration());
    String counter =
        "BEGIN IF %s THEN PERFORM FROM twoshape.target_writes; ELSE PERFORM FROM twoshape.source_writes; END IF; RETURN NULL; END"
            .formatted(TriggerFunction.formatTargetSession(layout));
    // The row trigger's name sorts last, so it sees what the application's triggers have changed.
    // It skips the standby's apply worker, whose rows already have both shapes.
    return """
        CREATE SCHEMA %1$s;
        COMMENT ON SCHEMA %1$s IS %2$s;
        %3$s%4$s
        CREATE FUNCTION %1$s.count_write() RETURNS trigger LANGUAGE plpgsql AS %5$s;
        GRANT USAGE ON SCHEMA %1$s TO PUBLIC;
        GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA %1$s TO PUBLIC;
        CREATE TRIGGER "~twoshape_translate" BEFORE INSERT OR UPDATE ON %6$s FOR EACH ROW
        WHEN (current_query() IS NOT NULL OR current_setting('session_replication_role') <> 'replica')
        EXECUTE FUNCTION %1$s.translate_row();
        ALTER TABLE %6$s ENABLE ALWAYS TRIGGER "~twoshape_translate";
        CREATE TRIGGER twoshape_count BEFORE INSERT OR UPDATE OR DELETE ON %6$s FOR EACH STATEMENT
        WHEN (current_setting('application_name') NOT LIKE 'twoshape %%') EXECUTE FUNCTION %1$s.count_write();
        """
            .formatted(
                functionSchema,
                Sql.quoteText(String.join(" ", describeInstallation())),
                layout.listTranslations().stream()
                    .map(
                        translation ->
                            new TranslationFunctions(functionSchema, translation).formatCreation())
                    .collect(Collectors.joining()),
                new TriggerFunction(layout, mode).formatCreation(),
                Sql.quoteText(counter),
                table)
        + formatViewSchema(session)
        + formatView(mode != TriggerFunction.Mode.RECORD_FAILURES);
  }

  /** The schema gets the table at contract, so it has the table's owner and its schema's users. */
  private String formatViewSchema(SqlSession session) {
    return String.join(
        "",
        session.queryTexts(
            """
            WITH plan (view_schema, table_id) AS (SELECT ?, ?::regclass)
            SELECT format('CREATE SCHEMA IF NOT EXISTS %s AUTHORIZATION %s;', view_schema, relowner::regrole) FROM plan JOIN pg_class ON oid = table_id
            UNION ALL
            SELECT format('GRANT USAGE ON SCHEMA %s TO %s;', view_schema, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
            FROM plan JOIN pg_class ON oid = table_id JOIN pg_namespace ON pg_namespace.oid = relnamespace, aclexplode(coalesce(nspacl, acldefault('n', nspowner)))
            WHERE privilege_type = 'USAGE' ORDER BY 1
            """,
            viewSchema, table));
  }

  /**
   * The view checks its caller's privileges and policies on the table, so it grants nothing. While
   * closed it fails, because without it the search_path would find the source shape.
   */
  private String formatView(boolean open) {
    return "CREATE VIEW %1$s WITH (security_invoker) AS SELECT %2$s FROM %3$s%4$s; GRANT SELECT, INSERT, UPDATE, DELETE ON %1$s TO PUBLIC;\n"
        .formatted(
            layout.quoteViewName(),
            Sql.formatList(
                List.copyOf(layout.mapTargetNames().entrySet()),
                names -> Sql.quoteName(names.getKey()) + " AS " + Sql.quoteName(names.getValue())),
            table,
            open
                ? ""
                : " WHERE twoshape.refuse_shape("
                    + Sql.quoteText(layout.migration().target().name())
                    + ") OFFSET 0");
  }

  /** Repeats the gate's check under the table's lock, since a write may have failed meanwhile. */
  private String formatConversionCheck() {
    return "DO "
        + Sql.quoteText(
            """
            BEGIN
              IF NOT EXISTS (SELECT FROM twoshape.progress WHERE attempt = %s AND is_scanned) OR EXISTS (SELECT FROM twoshape.queue WHERE %s) THEN
                RAISE 'some rows are not converted; correct those that ''migrate rows --failed'' lists, or roll back';
              END IF;
            END
            """
                .formatted(layout.migration().attempt(), layout.formatUnconvertedEntryCondition()))
        + ";";
  }

  /** The table takes the view's place. A straggler then finds no table, whatever its role. */
  private String formatContract(SqlSession session) {
    List<String> actions = new ArrayList<>();
    layout.listReplacedColumns().forEach(column -> actions.add("DROP " + column.quoteName()));
    for (Translation translation : layout.listTranslations()) {
      actions.add("DROP " + translation.origin().quoteName());
      List<CatalogColumn> targets = translation.targets();
      for (CatalogColumn target : targets) {
        if (!target.nullable()) {
          actions.add(
              "ADD CONSTRAINT %s CHECK (%s IS NOT NULL) NOT VALID"
                  .formatted(
                      formatNotNullPrefix(layout.table()) + actions.size(), target.quoteName()));
        }
      }
      if (translation.isDeferred()) {
        actions.add(
            "ADD CONSTRAINT %1$s CHECK (%1$s IS NULL OR num_nonnulls(%2$s) = 0) NOT VALID"
                .formatted(
                    targets.getLast().quoteName(),
                    Sql.formatList(
                        targets.subList(0, targets.size() - 1), CatalogColumn::quoteName)));
      }
    }
    // Two renames may swap names, so each passes through a temporary one.
    List<String> finalRenames = new ArrayList<>();
    layout
        .mapTargetNames()
        .forEach(
            (storedName, name) -> {
              if (!storedName.equals(name)) {
                String temporaryName = ShapeLayout.COLUMN_PREFIX + "renamed_" + finalRenames.size();
                actions.add("RENAME " + Sql.quoteName(storedName) + " TO " + temporaryName);
                finalRenames.add("RENAME " + temporaryName + " TO " + Sql.quoteName(name));
              }
            });
    actions.addAll(finalRenames);
    actions.add("SET SCHEMA " + viewSchema);
    return formatViewSchema(session)
        + actions.stream()
            .map(action -> "ALTER TABLE " + table + " " + action + ";\n")
            .collect(Collectors.joining())
        + formatDropIfEmpty(
            ShapeLayout.formatShapeSchema(layout.table().name(), layout.table().shape().name()));
  }

  private String formatDiscard() {
    return layout.stored().columns().stream()
        .filter(column -> column.name().startsWith(ShapeLayout.COLUMN_PREFIX))
        .map(column -> "ALTER TABLE " + table + " DROP " + column.quoteName() + ";\n")
        .collect(Collectors.joining());
  }
}
