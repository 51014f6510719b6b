package io.twoshape.postgres.usage;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.postgres.shape.ChangedNames;
import io.twoshape.postgres.shape.RetiredNames;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.SqlSession;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The names by which a statement shows its shape of one table. A name that both shapes have shows
 * neither.
 *
 * @param relations the table and its partitions, without their schemas
 * @param otherRelations the other tables that have a column of an old name
 * @param targetNames the new columns, and the schema of the view
 */
record ShapeNames(
    String table,
    String sourceShape,
    String targetShape,
    Set<String> relations,
    Set<String> otherRelations,
    Set<String> sourceNames,
    Set<String> targetNames) {
  private static final int STATEMENT_LENGTH_MAX = 200;

  static ShapeNames read(SqlSession session, ShapeLayout layout) {
    ChangedNames changed = ChangedNames.create(layout);
    Set<String> newName = layout.findNewTableName().map(Set::of).orElse(Set.of());
    Set<String> sources =
        Sets.union(
            changed.sources(), newName.isEmpty() ? Set.of() : Set.of(layout.stored().name()));
    Set<String> targets = Sets.union(changed.targets(), newName);
    return new ShapeNames(
        layout.table().name(),
        layout.table().shape().name(),
        layout.migration().target().name(),
        Sets.union(newName, readRelations(session, layout.stored().quoteName())).immutableCopy(),
        readOtherRelations(session, List.copyOf(changed.sources())),
        Set.copyOf(Sets.difference(sources, targets)),
        Set.copyOf(Sets.union(Sets.difference(targets, sources), Set.of(layout.getViewSchema()))));
  }

  /** Until cleanup, the old shape of a contracted table can still be read. */
  static ShapeNames readRetired(SqlSession session, RetiredNames retired) {
    return new ShapeNames(
        retired.table().name(),
        retired.table().retiredShapes().getLast(),
        retired.table().shape().name(),
        readRelations(session, retired.tableName()),
        readOtherRelations(session, retired.freedNames()),
        Set.copyOf(retired.freedNames()),
        Set.of());
  }

  private static Set<String> readRelations(SqlSession session, String tableName) {
    return Set.copyOf(
        session.queryTexts(
            "SELECT relname FROM pg_class WHERE oid IN (SELECT twoshape.list_partition_tree(?::regclass))",
            tableName));
  }

  private static Set<String> readOtherRelations(SqlSession session, List<String> columnNames) {
    return Set.copyOf(
        session.queryTexts(
            """
            SELECT relname FROM pg_class
            WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND NOT relispartition AND oid >= 16384
              AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = pg_class.oid AND attname = ANY (?::name[]))
            """,
            columnNames));
  }

  static List<ShapeUsage> listUsages(List<ShapeNames> tables, String client, String text) {
    StatementText statement = StatementText.parse(text);
    return tables.stream().flatMap(names -> names.findUsage(client, statement).stream()).toList();
  }

  /** A statement with names of both shapes fails at contract, so it counts for the source. */
  private Optional<ShapeUsage> findUsage(String client, StatementText statement) {
    boolean namesSource =
        sourceNames.stream()
            .flatMap(name -> statement.qualifiersByName().get(name).stream())
            .anyMatch(qualifier -> !isOtherTable(statement, qualifier));
    if (Collections.disjoint(statement.names(), relations)
        || (!namesSource && Collections.disjoint(statement.names(), targetNames))) {
      return Optional.empty();
    }
    return Optional.of(
        new ShapeUsage(
            client + ": " + Ascii.truncate(statement.redacted(), STATEMENT_LENGTH_MAX, "..."),
            table,
            namesSource ? sourceShape : targetShape,
            0,
            statement.isWrite() ? 0 : 1,
            statement.isWrite() ? 1 : 0,
            0));
  }

  /** A qualifier that may also stand for this table or for a subquery is no other table's. */
  private boolean isOtherTable(StatementText statement, String qualifier) {
    Set<String> candidates =
        Sets.union(Set.of(qualifier), statement.predecessorsByName().get(qualifier));
    return !Collections.disjoint(candidates, otherRelations)
        && Collections.disjoint(candidates, relations)
        && !candidates.contains(")")
        && !statement.names().contains("with");
  }
}
