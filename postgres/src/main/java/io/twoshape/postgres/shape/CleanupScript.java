package io.twoshape.postgres.shape;

import io.twoshape.core.schema.Table;
import io.twoshape.postgres.catalog.EpochRecord;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.shape.ShapeScripts.Script;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.upgrade.MovedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Generates the DDL that removes what contract has left of a table's migration. It reads the
 * catalog, because the table's owner may have done that already.
 */
public record CleanupScript(SqlSession session, Table table) {
  private static final String DROPPED_NAMES = "SELECT twoshape.list_dropped_columns(?::regclass)";

  /** Returns an empty script unless the epoch's table is cleaned up, and the database's is not. */
  Script planScript() {
    if (!isDue()) {
      return Script.EMPTY;
    }
    Optional<MovedTable> moved = MovedTable.findMoved(session, table);
    return findTableName()
        .map(
            name ->
                new Script(
                    "",
                    List.of(new TableLock.Target(name, quoteViewName())),
                    // The owner can give the name to another table while the script waits for its
                    // lock.
                    "SELECT twoshape.raise_if_present('another table has replaced ' || %1$s) WHERE %2$s <> %1$s::regclass;\n"
                        .formatted(Sql.quoteText(name), formatLookup()),
                    "SELECT twoshape.clean_up_table(%s);\n".formatted(Sql.quoteText(name))
                        + moved.map(MovedTable::formatRestoration).orElse("")))
        .orElse(
            new Script(
                "SELECT twoshape.drop_empty_schema(%s);\n"
                    .formatted(Sql.quoteText(getViewSchema()))))
        // The owner may have dropped the table, or its record.
        .append(new Script(ShapeScripts.formatRemoval(RetiredValues.formatSchemaName(table))));
  }

  /** Commits the part of a cleanup that one transaction may be too small for. */
  void releaseNames() {
    if (isDue()) {
      MovedTable.findMoved(session, table).ifPresent(moved -> moved.releaseNames(session));
    }
  }

  private boolean isDue() {
    return table.cleanedUp()
        && EpochRecord.readEpoch(session).tables().stream()
            .noneMatch(installed -> installed.id() == table.id() && installed.cleanedUp());
  }

  /** Returns what cleanup would break or could not drop, with the remedy. */
  public List<String> listBlockers() {
    String name = findTableName().orElse(null);
    if (name == null) {
      return List.of();
    }
    List<String> schemas = new ArrayList<>();
    MovedTable.findMoved(session, table).ifPresent(moved -> schemas.addAll(moved.shapeSchemas()));
    List<Finding> findings = new ArrayList<>();
    List<String> droppedNames = session.queryTexts(DROPPED_NAMES, name);
    if (!droppedNames.isEmpty()) {
      String viewSchema =
          session
              .queryTexts(
                  "SELECT twoshape.read_contract_record(?::regclass) ->> 'view_schema'", name)
              .getFirst();
      schemas.add(viewSchema);
      findings.addAll(
          Finding.queryFindings(
              session,
              Sql.loadScript("dependents"),
              viewSchema,
              ShapeLayout.getUnqualifiedName(table),
              name,
              droppedNames));
    }
    findings.addAll(
        Finding.queryFindings(session, Sql.loadScript("cleanup-blockers"), name, schemas));
    return findings.stream().map(Finding::formatLine).toList();
  }

  /** Returns the qualified name, or empty if the table has no trace of a migration. */
  public Optional<String> findTableName() {
    return Optional.ofNullable(session.queryTexts("SELECT " + formatLookup()).getFirst())
        .or(() -> MovedTable.findTableName(session, table));
  }

  private String formatLookup() {
    return "coalesce(twoshape.find_tracked_table(%s), twoshape.find_contracted_table(%s, %s))"
        .formatted(
            Sql.quoteText(RetiredValues.formatSchemaName(table)),
            Sql.quoteText(getViewSchema()),
            Sql.quoteText(ShapeLayout.getUnqualifiedName(table)));
  }

  private String getViewSchema() {
    return ShapeLayout.formatShapeSchema(table.name(), table.shape().name());
  }

  private String quoteViewName() {
    return ShapeLayout.quoteShapeName(table.name(), table.shape().name());
  }
}
