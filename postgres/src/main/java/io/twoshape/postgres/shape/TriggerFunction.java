package io.twoshape.postgres.shape;

import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.DropColumn;
import io.twoshape.plan.operation.PlanOperation;
import io.twoshape.plan.spi.Translator;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.List;

/** Generates the one row trigger that keeps a table's shapes in agreement. */
record TriggerFunction(ShapeLayout layout, Mode mode) {
  /** What happens to a source-shape write that the plan cannot represent. */
  enum Mode {
    /** It succeeds, and its row is queued as failed. The target shape is not readable. */
    RECORD_FAILURES,
    REFUSE_FAILURES,
    /** A write that would make its row lossy is refused too. */
    REFUSE_LOSS
  }

  /** Returns the condition that the session has selected the target shape. */
  static String formatTargetSession(ShapeLayout layout) {
    return Sql.quoteText(layout.getViewSchema()) + " = ANY (current_schemas(false))";
  }

  String formatCreation() {
    StringBuilder body =
        new StringBuilder("DECLARE source_changed boolean; target_changed boolean;\nBEGIN\n");
    layout.listTranslations().forEach(translation -> body.append(formatTranslation(translation)));
    for (PlanOperation operation : layout.plan().operations()) {
      if (operation instanceof DropColumn drop && drop.getDefaultValue() != null) {
        body.append(
            "IF TG_OP = 'INSERT' AND NOT %s AND %s THEN NEW.%s := %s; END IF;\n"
                .formatted(
                    formatDifferenceFromDefaults(layout.listSources(drop)),
                    formatTargetSession(layout),
                    layout.listSources(drop).getFirst().quoteName(),
                    Sql.quoteValue(drop.getDefaultValue())));
      }
    }
    return "CREATE OR REPLACE FUNCTION %s.translate_row() RETURNS trigger LANGUAGE plpgsql AS %s;\n"
        .formatted(
            ShapeLayout.formatFunctionSchema(layout.table()),
            Sql.quoteText(body + "RETURN NEW;\nEND"));
  }

  /**
   * The changed columns give the direction. The session decides only an insert that sets neither
   * side. An origin of 0 comes from the driver, with refined values.
   */
  private String formatTranslation(Translation translation) {
    TranslationFunctions functions =
        new TranslationFunctions(ShapeLayout.formatFunctionSchema(layout.table()), translation);
    return """
        IF TG_OP = 'INSERT' THEN
          source_changed := %3$s;
          target_changed := %1$s IS NULL AND (num_nonnulls(%4$s) > 0 OR NOT source_changed AND %5$s);
          source_changed := source_changed OR NOT target_changed;
        ELSIF %1$s = 0 THEN
          source_changed := false;
          target_changed := false;
          %1$s := %2$s;
        ELSE
          source_changed := %6$s;
          target_changed := %7$s;
          %1$s := OLD.%8$s;
        END IF;
        IF target_changed THEN
          %9$s
          %1$s := -%2$s;
          IF NOT source_changed THEN
            %10$s
          ELSIF %11$s = 'invalid' THEN
            %1$s := %2$s;
            IF %12$s OR %11$s <> 'valid' THEN
              RAISE 'the write changes both shapes, and they disagree' USING ERRCODE = 'check_violation';
            END IF;
          END IF;
        ELSIF source_changed OR abs(%1$s) IS DISTINCT FROM %2$s THEN
          %13$s
        END IF;
        """
        .formatted(
            "NEW." + translation.origin().quoteName(),
            layout.migration().attempt(),
            formatDifferenceFromDefaults(translation.sources()),
            CatalogColumn.formatReferences("NEW", translation.targets()),
            formatTargetSession(layout),
            TranslationFunctions.formatDifference(translation.sources(), "NEW", "OLD"),
            TranslationFunctions.formatDifference(translation.targets(), "NEW", "OLD"),
            translation.origin().quoteName(),
            formatTargetChecks(translation),
            functions.formatAssignments(Direction.DOWN, "NEW", "NEW"),
            functions.formatInspection("NEW"),
            translation.isDeferred(),
            formatConversion(functions));
  }

  /** What a client wrote under an earlier attempt stays, and the other side is derived again. */
  private String formatConversion(TranslationFunctions functions) {
    Translation translation = functions.translation();
    String followUp = "";
    if (translation.isDeferred()) {
      followUp =
          "IF NEW.%s IS NOT NULL THEN %s END IF;"
              .formatted(translation.sources().getFirst().quoteName(), formatEnqueue("NULL"));
    } else if (mode == Mode.REFUSE_LOSS) {
      followUp =
          "IF %s = 'lossy' THEN RAISE 'the value cannot be recovered from the new shape, and contract has begun' USING ERRCODE = 'serialization_failure'; END IF;"
              .formatted(functions.formatInspection("NEW"));
    }
    String reason =
        "cannot translate %s: SQLSTATE "
            .formatted(translation.operation().getInputNames(Direction.UP));
    return """
        IF source_changed THEN
          %1$s := NULL;
        END IF;
        BEGIN
          IF %1$s < 0 THEN
            %3$s
            %1$s := -%2$s;
          ELSE
            %4$s
            %1$s := %2$s;
            %5$s
          END IF;
        %6$s
        END;
        """
        .formatted(
            "NEW." + translation.origin().quoteName(),
            layout.migration().attempt(),
            // A failure must not leave some of the source columns replaced.
            "DECLARE derived record := NEW; BEGIN "
                + functions.formatAssignments(Direction.DOWN, "NEW", "derived")
                + "NEW := derived; END;",
            functions.formatAssignments(Direction.UP, "NEW", "NEW"),
            followUp,
            mode == Mode.RECORD_FAILURES
                ? "EXCEPTION WHEN OTHERS THEN "
                    + formatEnqueue(Sql.quoteText(reason) + " || SQLSTATE")
                : "");
  }

  private String formatEnqueue(String failure) {
    return "PERFORM twoshape.enqueue_row(%s, %s, %s);"
        .formatted(layout.migration().attempt(), layout.stored().formatJsonKey("NEW"), failure);
  }

  private static String formatTargetChecks(Translation translation) {
    List<CatalogColumn> targets = translation.targets();
    List<String> names = translation.operation().getOutputNames(Direction.UP);
    StringBuilder checks = new StringBuilder();
    for (int index = 0; index < targets.size(); index++) {
      if (!targets.get(index).nullable()) {
        checks.append(
            formatCheck(
                "NEW." + targets.get(index).quoteName() + " IS NULL",
                "column " + names.get(index) + " must not be null",
                "not_null_violation"));
      }
    }
    Translator translator = translation.operation().getTranslator().orElse(null);
    if (translator != null) {
      String unparsed = targets.getLast().quoteName();
      String hasFields =
          "num_nonnulls(%s) > 0"
              .formatted(
                  CatalogColumn.formatReferences("NEW", targets.subList(0, targets.size() - 1)));
      checks.append(
          formatCheck(
              hasFields + " AND NEW." + unparsed + " IS NOT NULL",
              "the split columns must be null while " + names.getLast() + " is not",
              "check_violation"));
      for (String field : translator.getRequiredFieldNames()) {
        int index = translator.getFieldNames().indexOf(field);
        checks.append(
            formatCheck(
                "%s AND OLD.%s IS NOT NULL AND coalesce(NEW.%s, '') = ''"
                    .formatted(hasFields, unparsed, targets.get(index).quoteName()),
                "a write that clears " + names.getLast() + " must supply " + names.get(index),
                "check_violation"));
      }
    }
    return checks.toString();
  }

  private static String formatCheck(String violation, String message, String errorCode) {
    return "IF %s THEN RAISE USING MESSAGE = %s, ERRCODE = '%s'; END IF;\n"
        .formatted(violation, Sql.quoteText(message), errorCode);
  }

  private static String formatDifferenceFromDefaults(List<CatalogColumn> columns) {
    return "record_image_ne(ROW(%s), ROW(%s))"
        .formatted(
            CatalogColumn.formatReferences("NEW", columns),
            Sql.formatList(columns, column -> "(" + column.defaultValue() + ")::" + column.type()));
  }
}
