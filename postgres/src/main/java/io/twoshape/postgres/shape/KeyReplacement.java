package io.twoshape.postgres.shape;

import io.twoshape.plan.operation.SetPrimaryKey;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.Collections;
import java.util.List;

/**
 * {@code set_primary_key}. The old key identifies the rows until contract. {@link NewObjects}
 * builds and rolls back the unique index that then becomes the new one.
 */
record KeyReplacement(ShapeLayout layout, SetPrimaryKey operation) implements OperationSteps {
  @Override
  public void validateOperation(SqlSession session) {
    if (layout.stored().partitioned()) {
      throw operation
          .getPosition()
          .createError("PostgreSQL cannot give a partitioned table a key from a built index");
    }
    if (layout.listDropsWithDefault().stream()
        .anyMatch(drop -> !Collections.disjoint(layout.listSources(drop), layout.stored().key()))) {
      throw operation
          .getPosition()
          .createError(
              "the new version's inserts would all get one 'default' in the old key; use 'keep_default: true'");
    }
    if (operation.findName().isPresent()
        && session.queryBoolean(
            """
            SELECT EXISTS (
              SELECT FROM pg_class AS own JOIN pg_class AS other USING (relnamespace)
              WHERE own.oid = ?::regclass AND other.relname = ?::name
                AND other.oid NOT IN (SELECT indexrelid FROM pg_index WHERE indrelid = own.oid AND indisprimary))
            """,
            layout.stored().quoteName(),
            operation.findName().get())) {
      throw operation
          .getPosition()
          .createError("the name %s is taken".formatted(operation.findName().get()));
    }
  }

  /** The plan may drop a column of the old key. Nothing may need that key's index. */
  @Override
  public void adjustFindings(SqlSession session, List<Finding> findings) {
    String table = layout.stored().quoteName();
    if (layout.listTranslations().stream()
        .allMatch(each -> Collections.disjoint(each.sources(), layout.stored().key()))) {
      List<String> keys =
          session.queryTexts(
              "SELECT pg_describe_object(tableoid, oid, 0) FROM pg_constraint WHERE conrelid = ?::regclass AND contype = 'p'",
              table);
      findings.removeIf(
          finding -> finding.check() == Check.COLUMN_DEPENDENT && keys.contains(finding.object()));
    }
    findings.addAll(
        Finding.queryFindings(
            session,
            """
            SELECT 'key-dependent', ARRAY[pg_describe_object(classid, objid, 0), conrelid::regclass::text]
            FROM pg_constraint JOIN pg_depend ON deptype = 'n'
              AND (refclassid, refobjid) IN ((pg_constraint.tableoid, oid), ('pg_class'::regclass, conindid))
            WHERE conrelid = ?::regclass AND contype = 'p'
            """,
            table));
  }

  @Override
  public String formatConstraints() {
    return "SELECT twoshape.replace_primary_key(%s, %s, %s);\n"
        .formatted(
            layout.stored().formatId(),
            Sql.quoteText(SetPrimaryKey.INDEX_NAME),
            Sql.quoteValue(operation.findName().orElse(null)));
  }
}
