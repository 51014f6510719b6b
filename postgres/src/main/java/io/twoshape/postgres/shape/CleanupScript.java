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
    if (!table.cleanedUp()
        || EpochRecord.readEpoch(session).tables().stream()
            .anyMatch(installed -> installed.id() == table.id() && installed.cleanedUp())) {
      return Script.EMPTY;
    }
    Optional<MovedTable> moved = MovedTable.findMoved(session, table);
    moved.ifPresent(each -> each.releaseNames(session));
    return findTableName()
        .map(
            name ->
                new Script(
                    new TableLock.Target(name, quoteViewName()),
                    "SELECT twoshape.clean_up_table(%s);\n".formatted(Sql.quoteText(name))
                        + moved.map(MovedTable::formatRestoration).orElse("")))
        .orElse(
            new Script(
                "SELECT twoshape.drop_empty_schema(%s); DROP SCHEMA IF EXISTS %s CASCADE;\n"
                    .formatted(
                        Sql.quoteText(getViewSchema()), RetiredValues.formatSchemaName(table))));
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
    return Optional.ofNullable(
            session
                .queryTexts(
                    "SELECT coalesce(twoshape.find_tracked_table(?), twoshape.find_contracted_table(?, ?))",
                    RetiredValues.formatSchemaName(table),
                    getViewSchema(),
                    ShapeLayout.getUnqualifiedName(table))
                .getFirst())
        .or(() -> MovedTable.findTableName(session, table));
  }

  private String getViewSchema() {
    return ShapeLayout.formatShapeSchema(table.name(), table.shape().name());
  }

  private String quoteViewName() {
    return ShapeLayout.quoteShapeName(table.name(), table.shape().name());
  }
}
