package io.twoshape.postgres.shape;

import io.twoshape.postgres.sql.Sql;

/**
 * A replaced column's foreign key exists in both shapes. After an update with the triggers
 * disabled, the key on the outdated side would delete or change the row along with its former
 * parent. A check refuses that update, because no setting disables a check. Contract drops it.
 */
public record ForeignKeyGuard(ShapeLayout layout) implements OperationSteps {
  @Override
  public String formatInstallation(boolean isTargetWritable) {
    return formatGuards(layout.stored().formatId(), /* replacesExisting= */ true);
  }

  /** For a new partition, or a table with a new foreign key. It locks only what lacks a check. */
  public String formatMissingGuards(String relationName) {
    return formatGuards(Sql.quoteText(relationName), /* replacesExisting= */ false);
  }

  private String formatGuards(String relationId, boolean replacesExisting) {
    StringBuilder script = new StringBuilder();
    for (Translation translation : layout.listTranslations()) {
      script.append(
          "SELECT twoshape.guard_foreign_keys(%s, %s, ARRAY[%s]::name[], %s, %s);\n"
              .formatted(
                  relationId,
                  Sql.quoteText("twoshape_foreign_key_needs_triggers_" + translation.index()),
                  Sql.formatList(translation.listColumns(), column -> Sql.quoteText(column.name())),
                  Sql.quoteText(new RowStamp(layout).formatCheck(translation)),
                  replacesExisting));
    }
    return script.toString();
  }
}
