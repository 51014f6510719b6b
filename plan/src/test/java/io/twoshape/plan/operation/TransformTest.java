package io.twoshape.plan.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import com.google.common.primitives.UnsignedLong;
import dev.cel.bundle.Cel;
import dev.cel.bundle.CelFactory;
import dev.cel.common.CelValidationException;
import dev.cel.common.values.CelByteString;
import dev.cel.extensions.CelExtensions;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelFunctionBinding;
import dev.cel.runtime.InternalCelFunctionBinding;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.SchemaFile;
import io.twoshape.plan.Translators;
import java.time.Duration;
import java.time.Instant;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransformTest {
  private static final String FAILED = "FAILED";
  private static final String LARGE_TEXT = "a".repeat(240_000);
  private static final Map<Class<?>, String> LITERALS_BY_TYPE =
      Map.of(
          String.class, "'1'",
          Long.class, "0",
          UnsignedLong.class, "1u",
          Double.class, "1.0",
          Boolean.class, "true",
          CelByteString.class, "b'1'",
          Instant.class, "timestamp(0)",
          Duration.class, "duration('1s')",
          List.class, "['1']",
          Map.class, "{'1': 1}");

  /** Version 1 must keep its results, since replicas of an upgraded cluster have stored them. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          # expression                                         | version 1       | version 2
          ['Cher', missing].join(' ')                          | Cher NULL_VALUE | FAILED
          ['Cher', missing].filter(p, p != null).join(' ')     | Cher            | Cher
          ['a', dyn(1)].join()                                 | a1              | FAILED
          '%s %s'.format(['Cher', missing])                    | Cher null       | FAILED
          '%s'.format([[missing]])                             | [null]          | FAILED
          '%s'.format([1, 2])                                  | 1               | FAILED
          size('%s'.format([b'\\xff']))                        | 1               | FAILED
          '%x %.1f%% %s'.format([b'\\xff', 2.5, 'a'])          | ff 2.5% a       | ff 2.5% a
          double('72F')                                        | 72.0            | FAILED
          double('5d')                                         | 5.0             | FAILED
          double(' 1')                                         | 1.0             | FAILED
          double('0x1p3')                                      | 8.0             | FAILED
          double('1e999')                                      | Infinity        | FAILED
          double('1e-999')                                     | 0.0             | FAILED
          double('-.5e1') + double('0.0e5') + double('+2.')    | -3.0            | -3.0
          double(string(-1.0 / 0.0))                           | -Infinity       | -Infinity
          double(string(1e21))                                 | 1.0E21          | 1.0E21
          int('1٣')                                            | 13              | FAILED
          int(uint('1٣'))                                      | 13              | FAILED
          int('72F')                                           | FAILED          | FAILED
          int('9223372036854775808')                           | FAILED          | FAILED
          int(0.0 / 0.0)                                       | FAILED          | FAILED
          bool('yes')                                          | FAILED          | FAILED
          string(b'\\xff')                                     | FAILED          | FAILED
          int(timestamp('2023-02-30T00:00:00Z'))               | FAILED          | FAILED
          string(duration('1d'))                               | FAILED          | FAILED
          'a'.matches('(')                                     | FAILED          | FAILED
          timestamp(0).getHours('Nowhere')                     | FAILED          | FAILED
          timestamp(0).getHours('-0:30')                       | 0               | 23
          duration('-59.5s').getMinutes()                      | -1              | 0
          duration('-90s').getMinutes()                        | -1              | -1
          size(',,'.split(',', -1))                            | 2               | 3
          size(''.split(',', -1))                              | FAILED          | 1
          ''.indexOf('a')                                      | FAILED          | -1
          'a'.indexOf('', 9)                                   | 9               | FAILED
          'a'.lastIndexOf('', -1)                              | -1              | FAILED
          math.least([dyn('a')])                               | a               | FAILED
          math.least(1.0, 0.0 / 0.0)                           | 1.0             | NaN
          math.round(1e300)                                    | FAILED          | 1.0E300
          math.trunc(1e300) == 1e300                           | false           | true
          0.0 / 0.0 > 1                                        | true            | false
          -0.0 < 0                                             | true            | false
          dyn(-0.0) == 0                                       | false           | true
          '😀' < '～'                                           | true            | false
          'a' <= 'a' && 'b' > 'a' && 'b' >= 'ab' && 1 < 1.5    | true            | true
          ['x', '1'].exists(n, int(n) == 1)                    | true            | true
          matches('a', 'a') && type(missing) == null_type      | true            | true
          """)
  void eachVersionHasItsResult(String expression, String uncorrected, String corrected) {
    assertThat(evaluateToText(expression, 1)).isEqualTo(uncorrected);
    assertThat(evaluateToText(expression, 2)).isEqualTo(corrected);
  }

  @Test
  void everyOverloadKeepsTheLibraryResultForOrdinaryArguments() throws CelValidationException {
    Cel library =
        CelFactory.plannerCelBuilder()
            .setOptions(CelPrograms.OPTIONS)
            .addCompilerLibraries(CelExtensions.strings(), CelExtensions.math())
            .addRuntimeLibraries(CelExtensions.strings(), CelExtensions.math())
            .build();
    for (CelFunctionBinding overload : listTypedOverloads()) {
      // The list keeps bytes from becoming a column value. The replacements make arguments valid.
      String call =
          ("[" + formatCall(overload, -1) + "]")
              .replace("'1').format", "'%s').format")
              .replaceAll("(least|greatest)\\(dyn\\(\\['1'", "$1(dyn([1");
      String expected;
      try {
        expected = library.createProgram(library.compile(call).getAst()).eval().toString();
      } catch (CelEvaluationException e) {
        expected = FAILED;
      }
      assertThat(evaluateToText(call, 2)).as(call).isEqualTo(expected);
    }
  }

  @Test
  void everyFunctionFailsOnANullArgument() {
    Set<String> calls = new TreeSet<>();
    for (CelFunctionBinding overload : listTypedOverloads()) {
      for (int i = 0; i < overload.getArgTypes().size(); i++) {
        calls.add(formatCall(overload, i));
      }
    }
    assertThat(calls)
        .hasSizeGreaterThan(150)
        .allSatisfy(call -> assertThat(evaluateToText(call, 2)).as(call).isEqualTo(FAILED));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "text.replace('a', text)",
        "text.replace('', text)",
        "text.substring(220000).split('').join(text)",
        "text.substring(235000).split('').map(c, text).join()",
        "text.substring(235000).split('').map(c, text + c).size()",
        "'%s'.format([text.substring(235000).split('').map(c, text)])",
        "cel.bind(l, text.substring(231000).split(''), l.map(c, l + [c]).size())",
        "text.contains(text.substring(120000) + 'b')",
        "text.lastIndexOf(text.substring(120000) + 'b')",
        "text.matches('a{0,400}b')",
        "'a'.matches('((a{1000}){1000}){1000}')",
        "duration(text.replace('a', '1') + 's').getHours()",
        "text.replace('a', text) == '' || true"
      })
  void costlyExpressionFailsInEveryVersion(String expression) {
    for (int version : CelVersions.ALL) {
      assertThatThrownBy(() -> evaluateExpression(expression, version, LARGE_TEXT))
          .isInstanceOf(RefusalException.class)
          .hasMessageContaining("'result' failed: its cost exceeds the limit");
    }
  }

  @Test
  void exponentiallySharedListsExceedTheCostLimit() {
    String expression =
        "cel.bind(l, [1], "
            + "cel.bind(l, dyn([l, l, l, l]), ".repeat(20)
            + "l == l"
            + ")".repeat(21);
    assertThatThrownBy(() -> evaluateExpression(expression, 2, ""))
        .hasMessageContaining("its cost exceeds");
  }

  @Test
  void ordinaryExpressionAcceptsALargeValueUpToTheOutputLimit() {
    String text = "Leave it at the rear door.\n".repeat(9000);
    assertThat(
            evaluateExpression(
                "text.matches('^[0-9]+$') ? '' : text.trim().lowerAscii().replace('rear', 'back').split('\\n').join(' ')",
                2,
                text))
        .isEqualTo("leave it at the back door. ".repeat(9000).strip());
    assertThatThrownBy(() -> evaluateExpression("text + text + text", 2, text))
        .hasMessageContaining("the outputs exceed the limit");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'Europe/Oslo' | true",
        "text | true",
        "'UTC' | false",
        "'-05:00' | false",
        "\"\" | false"
      })
  void namedTimeZoneRequiresTheSameDatabaseOnEveryNode(String zone, boolean required) {
    String database = "tzdb-" + ZoneRulesProvider.getVersions("Europe/Oslo").lastKey();
    Plan plan = createPlan("[0].map(t, timestamp(t).getHours(" + zone + "))[0]", "{}");
    assertThat(plan.getTranslatorVersions())
        .isEqualTo(required ? Map.of("cel", 2, database, 1) : Map.of("cel", 2));
    assertThat(Translators.getVersions()).containsEntry(database, List.of(1));
  }

  @Test
  void migrationWithoutARecordedVersionKeepsVersionOneUntilAmended() {
    Plan plan = createPlan("[text, missing].join(' ')", "{}");
    Table table = createRunningTable(plan, Map.of(), 0);

    RecordMapper mapper = RecordMappers.create(table);
    byte[] record = mapper.put(null, "v1", Row.of("text", "Cher"), 1);
    assertThat(mapper.read(record, "v2").get("result")).isEqualTo("Cher NULL_VALUE");
    RecordMapper amended = RecordMappers.create(plan.amend(table, 3));
    assertThatThrownBy(() -> amended.rewrite(record))
        .hasMessageContaining("join() requires strings; to skip nulls")
        .hasMessageNotContaining("Cher");
    assertThatThrownBy(() -> amended.put(null, "v1", Row.of("text", "Cher"), 2))
        .hasMessageContaining("join() requires strings; to skip nulls");
  }

  @Test
  void nodeWithOtherTimeZoneRulesTranslatesNothingUntilAnAmendment() {
    Plan plan = createPlan("string(timestamp(0).getHours('Europe/Oslo'))", "{}");
    Map<String, Integer> versions = Map.of("cel", 2, "tzdb-1999a", 1);
    Row row = Row.of("text", "Europe/Oslo");
    Function<Table, Object> translateRow =
        table -> {
          RecordMapper mapper = RecordMappers.create(table);
          return mapper.read(mapper.put(null, "v1", row, 1), "v2").get("result");
        };
    Table changedZone = createRunningTable(plan, versions, 1);
    Table amended = plan.amend(changedZone, 3);
    Table unchangedZone =
        createRunningTable(plan, versions, amended.migration().timeZoneChecksum());

    assertThatThrownBy(() -> translateRow.apply(changedZone))
        .hasMessageContaining("tzdb-1999a")
        .hasMessageContaining("migrate amend");
    assertThat(translateRow.apply(amended)).isEqualTo("1");
    assertThat(translateRow.apply(unchangedZone)).isEqualTo("1");
  }

  private static Table createRunningTable(
      Plan plan, Map<String, Integer> versions, long timeZoneChecksum) {
    Table baseline =
        SchemaFile.parse(
                "schema.yaml",
                "{table: t, shape: v1, key: {name: id, type: text}, columns: [{name: text, type: text}, {name: missing, type: text}]}")
            .getFirst();
    Table current = plan.attach(baseline, 2);
    Migration running =
        new Migration(
            plan.name(),
            plan.text(),
            "",
            2,
            current.migration().target(),
            Migration.Stage.DUAL,
            versions,
            0,
            List.of(),
            timeZoneChecksum,
            true);
    return new Table(
        1, "t", baseline.key(), baseline.shape(), running, List.of(), current.nextColumnId());
  }

  /** The other overloads take any value, as those of ==, in and dyn do, or only dispatch. */
  private static List<CelFunctionBinding> listTypedOverloads() {
    return Streams.stream(CelPrograms.listLibraryBindings())
        .filter(overload -> !overload.getArgTypes().isEmpty())
        .filter(overload -> LITERALS_BY_TYPE.keySet().containsAll(overload.getArgTypes()))
        .toList();
  }

  /** Formats a dynamically dispatched call whose argument at {@code nullIndex}, if any, is null. */
  private static String formatCall(CelFunctionBinding overload, int nullIndex) {
    String function = ((InternalCelFunctionBinding) overload).getFunctionName();
    List<String> arguments = new ArrayList<>();
    for (Class<?> type : overload.getArgTypes()) {
      arguments.add(
          arguments.size() == nullIndex ? "missing" : "dyn(" + LITERALS_BY_TYPE.get(type) + ")");
    }
    if (function.contains("_")) {
      return function.replace("%", "%%").replace("_", "%s").formatted(arguments.toArray());
    }
    String name = function.replace("@min", "least").replace("@max", "greatest");
    return name.matches(".*\\..*|bool|bytes|double|duration|int|uint|string|timestamp")
        ? name + "(" + String.join(", ", arguments) + ")"
        : "%s.%s(%s)"
            .formatted(
                arguments.getFirst(),
                name,
                String.join(", ", arguments.subList(1, arguments.size())));
  }

  private static String evaluateToText(String expression, int version) {
    try {
      return String.valueOf(evaluateExpression(expression, version, ""));
    } catch (RefusalException e) {
      assertThat(e).hasMessageContaining("the expression for 'result' failed");
      return FAILED;
    }
  }

  private static Object evaluateExpression(String expression, int version, String text) {
    return createPlan(expression, "{cel: " + version + "}")
        .translateUp(Row.of("text", text))
        .get("result");
  }

  private static Plan createPlan(String expression, String pinnedVersions) {
    return Plan.parse(
        "plan.yaml",
        """
        name: test
        table: t
        from: v1
        to: v2
        translator_versions: %s
        operations:
          - transform:
              columns: [text, missing]
              into: [{name: result, type: text}]
              down: {text: result, missing: result}
              up:
                result: |-
                  %s
        """
            .formatted(pinnedVersions, expression));
  }
}
