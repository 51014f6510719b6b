package io.twoshape.postgres.shape;

import static io.twoshape.core.schema.ColumnType.BOOLEAN;
import static io.twoshape.core.schema.ColumnType.DOUBLE;
import static io.twoshape.core.schema.ColumnType.INTEGER;
import static io.twoshape.core.schema.ColumnType.TEXT;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.plan.Plan;
import io.twoshape.plan.operation.ColumnDeclaration;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the compiled SQL with the Java evaluator, on seeded expressions and values. */
final class OperationToSqlIT {
  private static final Map<ColumnType, List<Object>> VALUES =
      Map.of(
          TEXT,
              Arrays.asList(
                  null,
                  "",
                  " ",
                  "a",
                  "Ab",
                  "aaa",
                  "a b c",
                  "a--b---c",
                  "--",
                  "12",
                  "-7",
                  "+3",
                  " 4",
                  "1_000",
                  "0x1f",
                  "1.5",
                  "1e400",
                  "NaN",
                  "inf",
                  "9223372036854775808",
                  "É\\'",
                  "\uffff",
                  "😀",
                  "5\n"),
          INTEGER,
              Arrays.asList(
                  null, 0L, 1L, -1L, 7L, -7L, 2L, 1L << 53 | 1, Long.MAX_VALUE, Long.MIN_VALUE),
          DOUBLE,
              Arrays.asList(
                  null,
                  0.0,
                  -0.0,
                  0.5,
                  -0.5,
                  12.5,
                  -2.5,
                  0.49999999999999994,
                  19.99,
                  1e300,
                  0x1p63,
                  -0x1p63,
                  Double.NaN,
                  Double.POSITIVE_INFINITY),
          BOOLEAN, Arrays.asList(null, true, false));

  /** An uppercase letter after $ stands for an expression of the type with that initial. */
  private static final Map<ColumnType, List<String>> TEMPLATES =
      Map.of(
          TEXT,
              List.of(
                  "'a'",
                  "$T + $T",
                  "$T.lowerAscii()",
                  "$T.upperAscii()",
                  "string($I)",
                  "string($B)",
                  "$B ? $T : $T",
                  "$B ? dyn($T) : null"),
          INTEGER,
              List.of(
                  "3",
                  "$I + $I",
                  "$I - $I",
                  "$I * $I",
                  "$I / $I",
                  "$I % $I",
                  "-$I",
                  "math.abs($I)",
                  "int($D)",
                  "int($T)",
                  "size($T)",
                  "$B ? $I : $I"),
          DOUBLE,
              List.of(
                  "100.0",
                  "$D + $D",
                  "$D - $D",
                  "$D * $D",
                  "$D / $D",
                  "-$D",
                  "math.abs($D)",
                  "double($I)",
                  "double($T)",
                  "math.round($D)",
                  "math.floor($D)",
                  "math.ceil($D)"),
          BOOLEAN,
              List.of(
                  "$B && $B",
                  "$B || $B",
                  "!$B",
                  "$T == $T",
                  "$I != $I",
                  "$D == $D",
                  "t == null",
                  "$T < $T",
                  "$I <= $I",
                  "$D > $D",
                  "$T in ['a', $T]",
                  "$T.contains($T)",
                  "$T.startsWith($T)",
                  "$T.endsWith($T)"));

  private static final List<ColumnType> TYPES = List.of(TEXT, INTEGER, DOUBLE, BOOLEAN);

  @AutoClose private final SqlSession session;
  private final Random random = new Random(1);

  OperationToSqlIT() throws Exception {
    TestServer server = TestServer.getShared(Site.A);
    session = server.connect(server.createDatabase(), "owner");
    session.execute(DriverSchema.formatCreation("", 0, 0, true));
  }

  @Test
  void compiledCelNeverReturnsAnotherValueThanJava() {
    int agreementCount = 0;
    for (ColumnType type : TYPES) {
      for (String template : TEMPLATES.get(type)) {
        for (int depth = 0; depth < 3; depth++) {
          String expression = expandTemplate(template, depth);
          Translation translation =
              parseOperation(
                  "transform: {columns: [t, i, d, b], into: [{name: r, type: %s}], up: {r: \"%s\"}, down: {t: 'null', i: 'null', d: 'null', b: 'null'}}"
                      .formatted(type, expression),
                  TYPES);
          for (int sample = 0; sample < 60; sample++) {
            Object[] inputs = TYPES.stream().map(VALUES::get).map(this::chooseItem).toArray();
            List<Object> expected = evaluateInJava(translation, Direction.UP, inputs);
            try {
              assertThat(evaluateInSql(translation, Direction.UP, inputs))
                  .as("%s of %s", expression, Arrays.asList(inputs))
                  .isEqualTo(expected);
              agreementCount++;
            } catch (DatabaseException e) {
              boolean mayFailAlone =
                  expression.matches(".*(\\bd\\b|double|100|&&|\\|\\|).*")
                      && e.getSqlState().startsWith("22");
              assertThat(expected.isEmpty() || mayFailAlone)
                  .as("%s of %s: %s", expression, Arrays.asList(inputs), e)
                  .isTrue();
            }
          }
        }
      }
    }
    assertThat(agreementCount).isGreaterThan(4000);
  }

  @ParameterizedTest
  @ValueSource(strings = {" ", "--", "aa", "\\", "'"})
  void splitAndMergeAgreeWithJava(String separator) {
    String quoted = "'" + separator.replace("'", "''") + "'";
    for (Translation translation :
        List.of(
            parseOperation(
                "split_column: {column: t, into: [x, y, z], separator: " + quoted + "}",
                List.of(TEXT)),
            parseOperation(
                "merge_columns: {columns: [x, y], into: t, separator: " + quoted + "}",
                List.of(TEXT, TEXT)))) {
      for (Direction direction : Direction.values()) {
        for (int sample = 0; sample < 100; sample++) {
          Object[] inputs =
              translation.getInputs(direction).stream()
                  .map(_ -> chooseItem(VALUES.get(TEXT)))
                  .toArray();
          assertThat(evaluateInSql(translation, direction, inputs))
              .as("%s", Arrays.asList(inputs))
              .isEqualTo(evaluateInJava(translation, direction, inputs));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {" ", ", ", "--"})
  void carriedEditAgreesWithJava(String separator) {
    PlanOperation split =
        parseOperation(
                "split_column: {column: t, into: [x, y, z], separator: '" + separator + "'}",
                List.of(TEXT))
            .operation();
    List<String> values =
        Arrays.asList(null, "", "a", "Salem", "b c", "Dock 4, Elm", "x--y", "d,e");
    int carriedCount = 0;
    for (int sample = 0; sample < 1000; sample++) {
      String[] fields = {chooseItem(values), chooseItem(values), chooseItem(values)};
      String[] editedFields = fields.clone();
      editedFields[random.nextInt(3)] = chooseItem(values);
      Object[] edited = split.translate(Direction.DOWN, editedFields);
      Object[] carried = split.carryEdit(fields, edited);
      Object[] splitAnew = split.translate(Direction.UP, edited);
      carriedCount += carried == null ? 0 : 1;
      assertThat(
              session.queryRows(
                  "SELECT unnest(coalesce(twoshape.carry_edit(?, ?::text[], ?), ?::text[]))",
                  row -> row.getObject(1),
                  separator,
                  Arrays.asList(fields),
                  edited[0],
                  Arrays.asList(splitAnew)))
          .as("%s edited to %s", Arrays.asList(fields), edited[0])
          .containsExactly(carried == null ? splitAnew : carried);
    }
    assertThat(carriedCount).isGreaterThan(20);
  }

  private String expandTemplate(String template, int depth) {
    return Pattern.compile("\\$([TIDB])")
        .matcher(template)
        .replaceAll(
            match ->
                depth == 0
                    ? match.group(1).toLowerCase(Locale.ROOT)
                    : "("
                        + expandTemplate(
                            chooseItem(TEMPLATES.get(TYPES.get("TIDB".indexOf(match.group(1))))),
                            random.nextInt(depth))
                        + ")");
  }

  private <T> T chooseItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private static Translation parseOperation(String text, List<ColumnType> sourceTypes) {
    PlanOperation operation =
        Plan.parse("plan", "{name: p, table: t, from: v1, to: v2, operations: [{" + text + "}]}")
            .operations()
            .getFirst();
    Function<ColumnType, CatalogColumn> createColumn =
        type -> new CatalogColumn("", CatalogColumn.formatType(type), true, "NULL");
    return new Translation(
        0,
        operation,
        sourceTypes.stream().map(createColumn).toList(),
        operation.getTargets().stream().map(ColumnDeclaration::type).map(createColumn).toList(),
        createColumn.apply(INTEGER));
  }

  /** Returns no values if the translation fails. */
  private static List<Object> evaluateInJava(
      Translation translation, Direction direction, Object[] inputs) {
    try {
      return Arrays.asList(translation.operation().translate(direction, inputs));
    } catch (RefusalException e) {
      return List.of();
    }
  }

  private List<Object> evaluateInSql(
      Translation translation, Direction direction, Object[] inputs) {
    List<String> outputs = OperationToSql.compileOutputs(translation, direction);
    return session
        .queryRows(
            "SELECT %s FROM (SELECT %s OFFSET 0) AS inputs (%s)"
                .formatted(
                    String.join(", ", outputs),
                    Sql.formatList(
                        translation.getInputs(direction), column -> "?::text::" + column.type()),
                    String.join(", ", translation.operation().getInputNames(direction))),
            row -> {
              List<Object> values = new ArrayList<>();
              for (int column = 1; column <= outputs.size(); column++) {
                values.add(row.getObject(column));
              }
              return values;
            },
            Arrays.stream(inputs).map(value -> Objects.toString(value, null)).toArray())
        .getFirst();
  }
}
