package io.twoshape.postgres.upgrade;

import io.twoshape.core.schema.Table;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A split by a Java translator, as the stored script of an epoch has installed it. The control log
 * forgets a split when its table gets another plan, and those scripts are never deleted.
 *
 * @param storedNames the fields' columns before contract, and then the unparsed one
 */
record RecordedSplit(long attempt, List<String> storedNames, List<Integer> requiredIndexes) {
  /** Matches a row trigger's check of one required field. */
  private static final Pattern REQUIRED_FIELD_CHECK =
      Pattern.compile(
          "^(?=.*OLD\\.\"([^\"]+)\" IS NOT NULL).*num_nonnulls\\(([^)]*)\\).*coalesce\\(NEW\\.\"([^\"]+)\".* must supply ",
          Pattern.MULTILINE);

  private static final Pattern QUOTED_NAME = Pattern.compile("\"([^\"]+)\"");

  /** Returns the last attempt of each split of {@code table}, whether or not it was contracted. */
  static Collection<RecordedSplit> listSplits(SqlSession session, Table table) {
    Map<String, RecordedSplit> splitsByUnparsedName = new LinkedHashMap<>();
    session
        .queryRows(
            "SELECT attempt::bigint, script FROM twoshape.epochs, substring(script, ?) AS attempt WHERE attempt IS NOT NULL ORDER BY number",
            row -> parseScript(row.getLong(1), row.getString(2)),
            "COMMENT ON SCHEMA " + ShapeLayout.formatFunctionSchema(table) + " IS '(\\d+) ")
        .forEach(splitsByUnparsedName::putAll);
    return splitsByUnparsedName.values();
  }

  /** Returns the columns' names in the plan. */
  List<String> listNames() {
    return storedNames.stream()
        .map(name -> name.replaceFirst(ShapeLayout.COLUMN_PREFIX + "\\d+_", ""))
        .toList();
  }

  private static Map<String, RecordedSplit> parseScript(long attempt, String script) {
    Map<String, RecordedSplit> splits = new LinkedHashMap<>();
    for (var check : REQUIRED_FIELD_CHECK.matcher(script).results().toList()) {
      List<String> names = new ArrayList<>();
      QUOTED_NAME.matcher(check.group(2)).results().forEach(name -> names.add(name.group(1)));
      names.add(check.group(1));
      splits
          .computeIfAbsent(
              names.getLast(), _ -> new RecordedSplit(attempt, names, new ArrayList<>()))
          .requiredIndexes
          .add(names.indexOf(check.group(3)));
    }
    return splits;
  }
}
