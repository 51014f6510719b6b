package io.twoshape.postgres.shape;

import io.twoshape.plan.operation.SetPrimaryKey;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.List;

/**
 * {@code widen_integer}. Clients use the source until contract, and the target is a copy of it.
 * {@link NewObjects} derives the primary key and the foreign keys. See widening.sql.
 */
record IntegerWidening(ShapeLayout layout, Translation translation) implements OperationSteps {
  static List<IntegerWidening> listWidenings(ShapeLayout layout) {
    return layout.listTranslations().stream()
        .filter(Translation::isWidening)
        .map(translation -> new IntegerWidening(layout, translation))
        .toList();
  }

  private CatalogColumn getSource() {
    return translation.sources().getFirst();
  }

  private CatalogColumn getTarget() {
    return translation.targets().getFirst();
  }

  /** Returns the row trigger's statements. A client's value for the copy is ignored. */
  String formatCopy() {
    return "NEW.%s := NEW.%s; NEW.%s := %s;\n"
        .formatted(
            getTarget().quoteName(),
            getSource().quoteName(),
            translation.origin().quoteName(),
            layout.migration().attempt());
  }

  @Override
  public void adjustFindings(SqlSession session, List<Finding> findings) {
    String table = layout.stored().quoteName();
    CatalogColumn source = getSource();
    // Contract moves the primary key and the sequence to the copy.
    findings.removeAll(
        Finding.queryFindings(
            session,
            """
            SELECT 'column-dependent', ARRAY[pg_describe_object(classid, objid, 0), quote_ident(attname)]
            FROM pg_attribute JOIN pg_depend ON refobjid = attrelid AND refobjsubid = attnum
            WHERE attrelid = ?::regclass AND attname = ?::name AND (classid, objid) IN (
              SELECT tableoid, oid FROM pg_constraint WHERE contype = 'p'
              UNION ALL SELECT tableoid, oid FROM pg_class WHERE relkind = 'S')
            """,
            table,
            source.name()));
    findings.addAll(
        Finding.queryFindings(session, Sql.loadScript("widening-blockers"), table, source.name()));
    listPlanConflicts()
        .forEach(reason -> findings.add(Check.WIDEN_COLUMN.createFinding(source.name(), reason)));
  }

  private List<String> listPlanConflicts() {
    List<String> reasons = new ArrayList<>();
    if (layout.usesView()) {
      reasons.add("the plan has 'access: view'");
    }
    if (layout.findNewTableName().isPresent()) {
      reasons.add("the plan also has rename_table");
    }
    if (layout.plan().findOperation(SetPrimaryKey.class).isPresent()
        && layout.stored().key().contains(getSource())) {
      reasons.add("set_primary_key replaces its primary key");
    }
    if (layout.plan().parseDeclarations().findColumn(getSource().name()).isPresent()) {
      reasons.add("'new_columns' lists it");
    } else if (getSource().nullable() != getTarget().nullable()) {
      reasons.add("its NOT NULL has changed since the plan's first start");
    }
    return reasons;
  }

  /**
   * Names each column that references this one and that the plan leaves narrow, or whose table the
   * plan lacks. That replaces the general finding about its foreign key.
   */
  void adjustReferenceFindings(
      SqlSession session, List<ShapeLayout> planLayouts, List<Finding> findings) {
    record Reference(String key, String table, String column, boolean isWide) {}
    for (Reference reference :
        session.queryRows(
            """
            SELECT pg_describe_object(key.tableoid, key.oid, 0), nspname || '.' || relname,
              child.attname, child.atttypid = 'bigint'::regtype
            FROM pg_constraint AS key, unnest(conkey, confkey) AS pair (child_number, parent_number),
              pg_attribute AS parent, pg_attribute AS child,
              pg_class AS root JOIN pg_namespace ON pg_namespace.oid = relnamespace
            WHERE confrelid = ?::regclass AND (parent.attrelid, parent.attnum) = (confrelid, parent_number)
              AND parent.attname = ?::name AND (child.attrelid, child.attnum) = (conrelid, child_number)
              AND root.oid = coalesce(pg_partition_root(conrelid), conrelid)
            ORDER BY 2, 3
            """,
            row ->
                new Reference(
                    row.getString(1), row.getString(2), row.getString(3), row.getBoolean(4)),
            layout.stored().quoteName(),
            getSource().name())) {
      boolean isPlanned =
          planLayouts.stream()
              .filter(
                  child ->
                      reference
                          .table()
                          .equals(child.stored().schema() + "." + child.stored().name()))
              .anyMatch(
                  child ->
                      reference.isWide()
                          || child.stored().findColumn(reference.column()).stream()
                              .anyMatch(child.listReplacedColumns()::contains));
      Finding finding =
          Check.WIDEN_REFERENCE.createFinding(
              reference.table() + "." + reference.column(),
              getSource().name(),
              reference.table(),
              reference.column());
      if (!isPlanned) {
        findings.removeIf(
            each ->
                each.equals(finding)
                    || (each.check() == Check.COLUMN_DEPENDENT
                        && each.object().equals(reference.key())));
        findings.add(finding);
      }
    }
  }

  /** Either of two equal foreign keys can act first, so the copy's action must reach the source. */
  @Override
  public String formatInstallation(boolean isTargetWritable) {
    return new TableTriggers(layout)
        .formatSmallTrigger(
            TableTriggers.FIRST_PREFIX,
            "key_action_" + translation.index(),
            TableTriggers.formatUpdateEvent(translation.targets()),
            List.of(
                "pg_trigger_depth() > 1",
                "NEW.%1$s IS DISTINCT FROM OLD.%1$s AND NEW.%2$s IS NOT DISTINCT FROM OLD.%2$s"
                    .formatted(getTarget().quoteName(), getSource().quoteName()),
                "twoshape.has_foreign_key_action(TG_RELID, ARRAY[%s]::name[])"
                    .formatted(Sql.quoteText(getTarget().name()))),
            "NEW.%s := NEW.%s;".formatted(getSource().quoteName(), getTarget().quoteName()));
  }

  /** A client that calls nextval before its insert locks the sequence before the table. */
  @Override
  public List<TableLock.Target> listContractLocks(SqlSession session) {
    return session.queryRows(
        "SELECT twoshape.list_changed_sequences(?::regclass, ?)",
        row -> new TableLock.Target(row.getString(1), row.getString(1)),
        layout.stored().quoteName(),
        getSource().name());
  }

  @Override
  public String formatConstraints() {
    return "SELECT twoshape.move_column_generator(%s, %s, %s);\n"
        .formatted(
            layout.stored().formatId(),
            Sql.quoteText(getSource().name()),
            Sql.quoteText(getTarget().name()));
  }
}
