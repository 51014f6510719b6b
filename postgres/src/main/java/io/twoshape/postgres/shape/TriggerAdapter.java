package io.twoshape.postgres.shape;

import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.ReplaceDependents;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Lets the application's BEFORE triggers use the old columns in a write of the new shape. One
 * trigger derives those columns before them, and another translates what they have changed.
 */
record TriggerAdapter(ShapeLayout layout, ReplaceDependents operation) {
  /** The application's triggers do not fire for the driver's updates or for replicated rows. */
  private static final String TRIGGERS_FIRE =
      "current_setting('session_replication_role') <> 'replica'";

  /** Some translations keep values that a derivation of the whole other side would replace. */
  static boolean isAdapted(ShapeLayout layout, Translation translation) {
    return !translation.isDeferred()
        && translation.operation().findPartialDependencies().isEmpty()
        && layout
            .plan()
            .findOperation(ReplaceDependents.class)
            .filter(each -> !each.listNames("triggers").isEmpty())
            .isPresent();
  }

  void validateTriggers(SqlSession session) {
    // The bits 1 and 2 of tgtype mean FOR EACH ROW and BEFORE.
    if (layout.listTwoWayTranslations().size() > listTranslations().size()
        && session.queryBoolean(
            "SELECT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ?::regclass AND tgname = ANY (?::name[]) AND tgtype & 3 = 3)",
            layout.stored().quoteName(),
            operation.listNames("triggers"))) {
      throw operation
          .getPosition()
          .createError(
              "a BEFORE trigger cannot be replaced in a plan with a Java translator, or with a transform in which some output does not depend on some input; make it an AFTER trigger");
    }
  }

  String formatCreation() {
    if (listTranslations().isEmpty()) {
      return "";
    }
    TableTriggers triggers = new TableTriggers(layout);
    // By these names, they are next to the application's triggers in the order of firing.
    return triggers.formatSmallTrigger(
            TableTriggers.FIRST_PREFIX,
            "with_old_shape",
            "INSERT OR UPDATE",
            List.of(TRIGGERS_FIRE),
            formatEach(this::formatDerivation))
        + triggers.formatSmallTrigger(
            TableTriggers.LAST_PREFIX,
            "adopt_old_shape",
            "INSERT OR UPDATE",
            List.of(TRIGGERS_FIRE),
            formatEach(this::formatAdoption));
  }

  /** Only the stamp tells an edit of the targets from a save of outdated ones. */
  private String formatDerivation(Translation translation) {
    RowStamp stamp = new RowStamp(layout);
    return """
        IF set_config(%s, coalesce(%s AND NOT %s, TG_OP = 'INSERT' AND %s AND NOT %s)::text, true)::boolean THEN
          %s
        END IF;
        """
        .formatted(
            formatFlagName(translation),
            stamp.formatTargetDifference(translation, "NEW"),
            stamp.formatSourceDifference(translation, "NEW"),
            stamp.formatUntranslatedInsert(translation, "NEW"),
            layout.usesView()
                ? "false"
                : "(%s AND %s)"
                    .formatted(
                        TableWrites.formatSuppliedCondition(translation.sources()),
                        new TableWrites(layout, translation).formatUnchangedDefaultCondition()),
            createFunctions(translation).formatAssignments(Direction.DOWN, "NEW", "NEW"));
  }

  /** A trigger that restores the sources rejects the change, and they may be rounded targets. */
  private String formatAdoption(Translation translation) {
    TranslationFunctions functions = createFunctions(translation);
    return """
        IF current_setting(%s, true) = 'true' THEN
          DECLARE derived record := NEW;
          BEGIN
            %s
            IF %s THEN
              IF TG_OP = 'UPDATE' AND NOT %s THEN
                %s
              ELSE
                %s
              END IF;
            END IF;
          END;
        END IF;
        """
        .formatted(
            formatFlagName(translation),
            functions.formatAssignments(Direction.DOWN, "NEW", "derived"),
            TranslationFunctions.formatDifference(translation.sources(), "NEW", "derived"),
            TranslationFunctions.formatDifference(translation.sources(), "NEW", "OLD"),
            translation.targets().stream()
                .map(target -> "NEW.%1$s := OLD.%1$s;".formatted(target.quoteName()))
                .collect(Collectors.joining()),
            functions.formatAssignments(Direction.UP, "NEW", "NEW"));
  }

  /** The setting says whether this row's sources were derived. A trigger may write other rows. */
  private static String formatFlagName(Translation translation) {
    return "'twoshape.derives_%s_' || pg_trigger_depth()".formatted(translation.index());
  }

  /** These functions accept null, because a trigger may still fill a required column. */
  private TranslationFunctions createFunctions(Translation translation) {
    return layout.createFunctions(
        new Translation(
            translation.index(),
            translation.operation(),
            translation.sources().stream()
                .map(each -> new CatalogColumn(each.name(), each.type(), true, each.defaultValue()))
                .toList(),
            translation.targets(),
            translation.origin()));
  }

  private List<Translation> listTranslations() {
    return layout.listTwoWayTranslations().stream()
        .filter(each -> isAdapted(layout, each))
        .toList();
  }

  private String formatEach(Function<Translation, String> formatter) {
    return listTranslations().stream().map(formatter).collect(Collectors.joining());
  }
}
