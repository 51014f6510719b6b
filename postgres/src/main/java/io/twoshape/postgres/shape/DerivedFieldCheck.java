package io.twoshape.postgres.shape;

import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;

/**
 * Keeps a target-shape write from joining a row's text from fields that were not split from it,
 * which release 0.2.0 could store during a table rewrite.
 */
record DerivedFieldCheck(ShapeLayout layout, Translation translation) {
  /** SQL cannot run a translator, but this one's fields always have the words of their text. */
  private static final String WORD_PRESERVING_TRANSLATOR = "postal-address";

  /**
   * Returns the row trigger's statement. A write that corrects the fields passes, as do fields that
   * a client wrote while no trigger ran.
   */
  String formatStatement() {
    if (translation
        .operation()
        .getTranslator()
        .filter(translator -> translator.getName().equals(WORD_PRESERVING_TRANSLATOR))
        .isEmpty()) {
      return "";
    }
    return """
        IF NOT source_changed AND OLD.%s = %s AND NOT %s THEN
          IF NOT %s AND NOT (has_outdated_stamp AND %s) THEN
            RAISE USING MESSAGE = %s, ERRCODE = 'check_violation';
          END IF;
        END IF;
        """
        .formatted(
            translation.origin().quoteName(),
            layout.migration().attempt(),
            formatComparison("OLD"),
            formatComparison("NEW"),
            new RowStamp(layout).formatUntranslatedTargets(translation, "OLD"),
            Sql.quoteText(
                "the fields of this row were not split from its %s; write the fields of that text first, and see 'migrate rows --failed'"
                    .formatted(translation.sources().getFirst().name())));
  }

  private String formatComparison(String row) {
    return "twoshape.have_same_words(OLD.%s::text COLLATE \"C\", concat_ws(' ', %s))"
        .formatted(
            translation.sources().getFirst().quoteName(),
            CatalogColumn.formatReferences(row, translation.targets()));
  }
}
