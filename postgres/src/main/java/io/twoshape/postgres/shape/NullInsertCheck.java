package io.twoshape.postgres.shape;

import io.twoshape.plan.operation.Direction;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.stream.Stream;

/**
 * With 'access: table', an insert of only nulls can have either shape if both allow it. It then has
 * one result only if the plan translates nulls to nulls in both directions.
 */
record NullInsertCheck(ShapeLayout layout) implements OperationSteps {
  @Override
  public void validateOperation(SqlSession session) {
    for (Translation translation : layout.listTwoWayTranslations()) {
      if (!layout.usesView()
          && translation.listColumns().stream().allMatch(CatalogColumn::nullable)
          && !Stream.of(Direction.values())
              .allMatch(direction -> keepsNulls(session, translation, direction))) {
        throw translation
            .operation()
            .getPosition()
            .createError(
                "this operation does not translate null to null, so an insert of null would need a different result in each shape; declare a new column with 'nullable: false', or set 'access: view'");
      }
    }
  }

  private static boolean keepsNulls(
      SqlSession session, Translation translation, Direction direction) {
    TranslationFunctions functions = new TranslationFunctions(PlanDryRun.SCHEMA, translation);
    List<CatalogColumn> outputs = translation.getOutputs(direction);
    return session.queryBoolean(
        "SELECT value_count IS NOT DISTINCT FROM 0 FROM twoshape.try_statement(?, '{}') AS result (value_count int)",
        "SELECT num_nonnulls(%s) FROM (SELECT %s) AS t"
            .formatted(
                Sql.formatList(outputs, output -> functions.formatOutput(direction, output, "t")),
                Sql.formatList(
                    translation.getInputs(direction),
                    input -> "NULL::%s AS %s".formatted(input.type(), input.quoteName()))));
  }
}
