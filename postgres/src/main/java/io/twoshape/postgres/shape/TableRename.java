package io.twoshape.postgres.shape;

import io.twoshape.plan.operation.RenameTable;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.Optional;

/** {@code rename_table}. Until contract, the new name is a view of the new shape's columns. */
record TableRename(ShapeLayout layout, RenameTable operation) implements OperationSteps {
  static Optional<TableRename> findRename(ShapeLayout layout) {
    return layout
        .plan()
        .findOperation(RenameTable.class)
        .map(operation -> new TableRename(layout, operation));
  }

  @Override
  public void adjustBoundFunctions(SqlSession session, List<String> messages) {
    messages.addAll(
        session.queryTexts(
            """
        SELECT format('function %s mentions the old name of the table; change it', pg_proc.oid::regprocedure)
        FROM pg_proc JOIN pg_namespace ON pg_namespace.oid = pronamespace
        WHERE pg_proc.oid >= 16384 AND nspname !~ '^(pg_|information_schema$|twoshape)'
          AND prosrc ~* ('\\m' || regexp_replace(?, '\\W', '.', 'g') || '\\M')
        """,
            layout.stored().name()));
  }

  @Override
  public void validateOperation(SqlSession session) {
    if (layout.usesView()) {
      throw operation.getPosition().createError("rename_table requires 'access: table'");
    }
    if (Installation.findInstalled(session, layout.table()).isEmpty()
        && session.queryBoolean(
            "SELECT num_nonnulls(to_regclass(?)::oid, to_regtype(?)::oid) > 0",
            layout.quoteViewName(),
            layout.quoteViewName())) {
      throw operation
          .getPosition()
          .createError("the name %s is taken".formatted(layout.quoteViewName()));
    }
    if (!session.queryBoolean(
        "SELECT has_schema_privilege(relowner, relnamespace, 'CREATE') FROM pg_class WHERE oid = ?::regclass",
        layout.stored().quoteName())) {
      throw operation
          .getPosition()
          .createError("the table's owner needs CREATE on schema " + layout.stored().schema());
    }
  }

  /** The view stays after a rollback, as the new columns do. */
  @Override
  public String formatInstallation(boolean isTargetWritable) {
    return "SELECT twoshape.create_alias(%s, %s, ARRAY[%s]::name[]);\n"
            .formatted(
                layout.stored().formatId(),
                Sql.quoteText(layout.quoteViewName()),
                Sql.formatList(List.copyOf(layout.mapTargetNames().values()), Sql::quoteText))
        + new ViewDefaults(layout).formatExactCopies();
  }

  @Override
  public String formatDiscard() {
    return "SELECT twoshape.drop_alias(%s);\n".formatted(Sql.quoteText(layout.quoteViewName()));
  }

  @Override
  public String formatContract(ContractedNames names) {
    return formatDiscard()
        + "ALTER TABLE %s RENAME TO %s;\n"
            .formatted(layout.stored().quoteName(), Sql.quoteName(operation.getNewName()));
  }
}
