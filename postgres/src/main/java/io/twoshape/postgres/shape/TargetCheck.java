package io.twoshape.postgres.shape;

import io.twoshape.plan.operation.Direction;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A rule for writes in the target shape. {@code violation} is a condition on OLD and NEW. */
public record TargetCheck(String violation, String message, String errorCode) {
  /** Returns the row trigger's statements. Only unparsed text can violate the required fields. */
  static String formatStatements(Translation translation) {
    List<TargetCheck> required = listRequiredFieldChecks(translation);
    return formatStatements(listChecks(translation))
        + (required.isEmpty()
            ? ""
            : "IF OLD.%s IS NOT NULL THEN %s END IF;\n"
                .formatted(
                    translation.targets().getLast().quoteName(), formatStatements(required)));
  }

  private static String formatStatements(List<TargetCheck> checks) {
    return checks.stream().map(TargetCheck::formatStatement).collect(Collectors.joining());
  }

  private static List<TargetCheck> listChecks(Translation translation) {
    List<CatalogColumn> targets = translation.targets();
    List<String> names = translation.operation().getOutputNames(Direction.UP);
    List<TargetCheck> checks = new ArrayList<>();
    for (int index = 0; index < targets.size(); index++) {
      if (!targets.get(index).nullable()) {
        checks.add(
            new TargetCheck(
                "NEW." + targets.get(index).quoteName() + " IS NULL",
                "column " + names.get(index) + " must not be null",
                "not_null_violation"));
      }
    }
    if (translation.isDeferred()) {
      checks.add(
          new TargetCheck(
              formatHasFields(targets)
                  + " AND NEW."
                  + targets.getLast().quoteName()
                  + " IS NOT NULL",
              "the split columns must be null while " + names.getLast() + " is not",
              "check_violation"));
    }
    return checks;
  }

  static List<TargetCheck> listRequiredFieldChecks(Translation translation) {
    return listRequiredFieldChecks(
        translation.targets(),
        translation.operation().getOutputNames(Direction.UP),
        translation.operation().getTranslator().stream()
            .flatMap(
                translator ->
                    translator.getRequiredFieldNames().stream()
                        .map(translator.getFieldNames()::indexOf))
            .toList());
  }

  /** The last of {@code targets} and of {@code names} is the unparsed column. */
  public static List<TargetCheck> listRequiredFieldChecks(
      List<CatalogColumn> targets, List<String> names, List<Integer> requiredIndexes) {
    return requiredIndexes.stream()
        .map(
            index ->
                new TargetCheck(
                    "OLD.%1$s IS NOT NULL AND NEW.%1$s IS NULL AND %2$s AND coalesce(NEW.%3$s, '') = ''"
                        .formatted(
                            targets.getLast().quoteName(),
                            formatHasFields(targets),
                            targets.get(index).quoteName()),
                    "a write that clears " + names.getLast() + " must supply " + names.get(index),
                    "check_violation"))
        .toList();
  }

  /**
   * Returns the DDL that enforces this check on {@code table} after the contract of {@code
   * attempt}.
   */
  public String formatTrigger(String table, long attempt, long index) {
    return "CREATE TRIGGER twoshape_required_%s_%s BEFORE UPDATE ON %s FOR EACH ROW WHEN (%s) EXECUTE FUNCTION twoshape.refuse_write(%s);\n"
        .formatted(attempt, index, table, violation, Sql.quoteText(message));
  }

  private String formatStatement() {
    return "IF %s THEN RAISE USING MESSAGE = %s, ERRCODE = '%s'; END IF;\n"
        .formatted(violation, Sql.quoteText(message), errorCode);
  }

  private static String formatHasFields(List<CatalogColumn> targets) {
    return "num_nonnulls(%s) > 0"
        .formatted(CatalogColumn.formatReferences("NEW", targets.subList(0, targets.size() - 1)));
  }
}
