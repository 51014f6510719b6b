package io.twoshape.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.row.Bytes;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.RecordMapper.Finding;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.record.RecordSplitter;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.Provide;

/** The translation, rollback and contract properties that every operation must have. */
@PropertyDefaults(tries = 600)
class OperationPropertiesTest {
  private static final Table TABLE =
      SchemaFile.parse(
              "schema.yaml",
              """
      table: items
      shape: v1
      key: {name: id, type: text}
      columns:
        - {name: untouched, type: text}
        - {name: label, type: text}
        - {name: detail, type: text}
        - {name: code, type: text, nullable: false}
        - {name: count, type: integer}
        - {name: ratio, type: double}
        - {name: flag, type: boolean}
        - {name: payload, type: bytes}
      """)
          .getFirst();
  private static final RecordMapper BASELINE = RecordMappers.create(TABLE);
  private static final String SPLIT =
      "split_column: {column: label, into: [a, b, c, d, e, f], unparsed: rest, translator: postal-address}";
  private static final String MERGE =
      "merge_columns: {columns: [detail, code], into: merged, separator: ' '}";
  private static final String RENAME = "rename_column: {from: payload, to: content}";
  private static final String ADD =
      "add_column: {column: added, type: integer, nullable: false, default: 5}";
  private static final String DROP = "drop_column: {column: ratio}";
  private static final String TRANSFORM =
      "transform: {columns: [count], into: [{name: count, type: boolean}], up: {count: 'count > 0'}, down: {count: 'count ? 1 : 0'}}";
  private static final List<Fixture> FIXTURES =
      List.of(
          new Fixture(SPLIT),
          new Fixture(
              "split_column: {column: label, into: [a, b], unparsed: rest, translator: range}"),
          new Fixture("split_column: {column: label, into: [a, b, c], separator: ' '}"),
          new Fixture(MERGE),
          new Fixture("merge_columns: {columns: [label, detail], into: label, separator: ', '}"),
          new Fixture(RENAME),
          new Fixture(
              "rename_column: {from: label, to: count}", "rename_column: {from: count, to: label}"),
          new Fixture(ADD),
          new Fixture("add_column: {column: added, type: bytes}"),
          new Fixture(DROP),
          new Fixture("drop_column: {column: code, default: none}"),
          new Fixture(TRANSFORM),
          new Fixture(
              "transform: {columns: [payload, flag], into: [{name: content, type: bytes}], up: {content: payload}, down: {payload: content, flag: 'size(content) > 2'}}"),
          new Fixture(SPLIT, MERGE, RENAME, ADD, DROP, TRANSFORM));

  /** One plan's mappers at each stage, in a second attempt, and in the following migration. */
  static final class Fixture {
    final Plan plan;
    final Table table;
    final Map<Stage, RecordMapper> mappers = new EnumMap<>(Stage.class);
    final RecordMapper dual;
    final RecordMapper secondAttempt;
    final RecordMapper nextMigration;

    Fixture(String... operations) {
      plan = Examples.createPlan(TABLE, operations).bindTable(TABLE);
      table = plan.attach(TABLE, 2);
      for (Stage stage : Stage.values()) {
        mappers.put(stage, Examples.createMapper(table, stage));
      }
      dual = mappers.get(Stage.DUAL);
      secondAttempt = RecordMappers.create(plan.attach(table.withStage(Stage.RETAINED), 9));
      Plan next =
          Plan.parse(
              "next.yaml",
              "{name: next, table: items, from: v2, to: v3, operations: [add_column: {column: third, type: text, default: x}]}");
      nextMigration = RecordMappers.create(next.attach(table.withStage(Stage.CONTRACTED), 9));
    }

    @Override
    public String toString() {
      return plan.text();
    }
  }

  record Write(String shape, Row row, boolean replace) {
    byte[] apply(RecordMapper mapper, byte[] record, long version) {
      return replace
          ? mapper.put(record, shape, row, version)
          : mapper.patch(record, shape, row, version);
    }

    /** Returns the new record as {@link Bytes}, or the refusal's message. */
    Object tryApply(RecordMapper mapper, byte[] record) {
      try {
        return Bytes.copyOf(apply(mapper, record, 2));
      } catch (RefusalException e) {
        return e.getMessage();
      }
    }
  }

  /** A row that was inserted before expand, and then written in both shapes. */
  record History(Fixture fixture, Row initial, List<Write> writes) {
    /**
     * Applies the writes, asserting that each accepted one reads back exactly and converts the row.
     */
    byte[] replayWrites() {
      RecordMapper mapper = fixture.dual;
      byte[] record = BASELINE.put(null, "v1", initial, 1);
      for (Write write : writes) {
        Row before = mapper.read(record, write.shape());
        long version = RecordMapper.readVersion(record) + 1;
        try {
          record = write.apply(mapper, record, version);
        } catch (RefusalException e) {
          assertThat(write.shape()).isEqualTo("v2");
          assertThat(e).hasMessageContaining("must be null while rest has text");
          continue;
        }
        assertThat(mapper.read(record, write.shape()))
            .isEqualTo(
                write.replace() ? write.row() : before.toBuilder().setAll(write.row()).build());
        assertThat(mapper.inspect(record)).isIn(Finding.CLEAN, Finding.UNPARSED);
        assertThat(RecordMapper.readVersion(record)).isEqualTo(version);
      }
      return record;
    }
  }

  @Property(seed = "1")
  void backfillChangesNoAnswer(@ForAll("generateHistories") History history) {
    RecordMapper mapper = history.fixture().dual;
    assertRewritePreserves(mapper, mapper, history.replayWrites(), "v1", "v2");
  }

  @Property(seed = "2")
  void savingAnUnchangedRowLeavesTheOtherShape(
      @ForAll("generateHistories") History history, @ForAll boolean inSource) {
    RecordMapper mapper = history.fixture().dual;
    byte[] record = history.replayWrites();
    String shape = inSource ? "v1" : "v2";
    String otherShape = inSource ? "v2" : "v1";
    byte[] saved =
        mapper.put(
            record,
            shape,
            mapper.read(record, shape).toBuilder().set("untouched", "new").build(),
            99);
    assertThat(mapper.read(saved, otherShape))
        .isEqualTo(mapper.read(record, otherShape).toBuilder().set("untouched", "new").build());
  }

  @Property(seed = "3")
  void offlineTranslationEqualsStoredTranslation(@ForAll("generateHistories") History history) {
    Fixture fixture = history.fixture();
    Row target = fixture.plan.translateUp(history.initial());
    assertThat(fixture.dual.read(fixture.dual.put(null, "v1", history.initial(), 1), "v2"))
        .isEqualTo(target);
    assertThat(fixture.dual.read(fixture.dual.put(null, "v2", target, 1), "v1"))
        .isEqualTo(fixture.plan.translateDown(target));
  }

  @Property(seed = "4")
  void rollbackAndSecondAttemptKeepBothShapes(@ForAll("generateHistories") History history) {
    Fixture fixture = history.fixture();
    byte[] record = history.replayWrites();
    assertRewritePreserves(fixture.dual, fixture.mappers.get(Stage.RETAINED), record, "v1", "v2");
    assertRewritePreserves(fixture.secondAttempt, fixture.secondAttempt, record, "v1", "v2");
    // A new attempt derives again the nulls that a save omitted or added.
    for (String shape : List.of("v1", "v2")) {
      assertThat(Examples.omitNulls(fixture.secondAttempt.read(record, shape)))
          .isEqualTo(Examples.omitNulls(fixture.dual.read(record, shape)));
    }
  }

  @Property(seed = "5")
  void discardLeavesOnlyTheSourceShape(@ForAll("generateHistories") History history) {
    Fixture fixture = history.fixture();
    assertPurgeLeavesOneShape(fixture, Stage.DISCARDED, history.replayWrites(), "v1");
  }

  @Property(seed = "6")
  void contractLeavesOnlyTheTargetShapeForTheNextMigration(
      @ForAll("generateHistories") History history) {
    Fixture fixture = history.fixture();
    byte[] purged =
        assertPurgeLeavesOneShape(fixture, Stage.CONTRACTED, history.replayWrites(), "v2");
    RecordMapper contracted = fixture.mappers.get(Stage.CONTRACTED);
    byte[] converted = assertRewritePreserves(contracted, fixture.nextMigration, purged, "v2");
    assertThat(fixture.nextMigration.read(converted, "v3"))
        .isEqualTo(contracted.read(purged, "v2").toBuilder().set("third", "x").build());
  }

  @Property(seed = "7")
  void mainPartIsThePurgedRecordUnlessTheRecordIsUnconverted(
      @ForAll("generateHistories") History history) {
    Fixture fixture = history.fixture();
    byte[] record = history.replayWrites();
    ByteWriter main = new ByteWriter();
    ByteWriter columnGroup = new ByteWriter();
    ByteWriter joined = new ByteWriter();

    RecordSplitter.forTable(fixture.table).splitRecord(ByteSlice.of(record), main, columnGroup);
    RecordSplitter.joinParts(
        ByteSlice.of(main.toByteArray()), ByteSlice.of(columnGroup.toByteArray()), joined);

    assertThat(joined.toByteArray()).isEqualTo(record);
    if (fixture.dual.inspect(record) == Finding.NEEDS_REWRITE) {
      assertThat(main.size()).isZero();
    } else {
      assertThat(main.toByteArray())
          .isEqualTo(assertPurgeLeavesOneShape(fixture, Stage.CONTRACTED, record, "v2"));
      assertThat(fixture.dual.read(main.toByteArray(), "v2"))
          .isEqualTo(fixture.dual.read(record, "v2"));
    }
  }

  @Property(seed = "8")
  void omittingAndRestoringNullsLeavesTheOtherShape(
      @ForAll("generateHistories") History history, @ForAll Direction direction) {
    RecordMapper mapper = history.fixture().dual;
    byte[] record = history.replayWrites();
    String shape = direction == Direction.UP ? "v1" : "v2";
    String otherShape = direction == Direction.UP ? "v2" : "v1";
    List<String> translatedNames =
        history.fixture().plan.operations().stream()
            .filter(operation -> !operation.sharesCell())
            .flatMap(operation -> operation.getOutputNames(direction).stream())
            .toList();
    Map<String, Object> expected = mapper.read(record, otherShape).toMap();
    expected.keySet().retainAll(translatedNames);
    Row read = mapper.read(record, shape);
    for (Row saved : List.of(Examples.omitNulls(read), read)) {
      record = mapper.put(record, shape, saved, 99);
      Map<String, Object> actual = mapper.read(record, otherShape).toMap();
      actual.keySet().retainAll(translatedNames);
      assertThat(actual).isEqualTo(expected);
      assertThat(mapper.read(record, shape)).isEqualTo(saved);
      assertThat(mapper.inspect(record)).isIn(Finding.CLEAN, Finding.UNPARSED);
    }
  }

  @Property(seed = "9", tries = 2000)
  void writeResultIsIndependentOfBackfill(
      @ForAll("generateFallibleHistories") History history, @ForAll boolean inSecondAttempt) {
    Fixture fixture = history.fixture();
    RecordMapper mapper =
        inSecondAttempt
            ? Examples.createMapper(
                fixture.plan.attach(fixture.table.withStage(Stage.RETAINED), 9), Stage.DUAL)
            : fixture.dual;
    byte[] record = BASELINE.put(null, "v1", history.initial(), 1);
    for (Write write : history.writes()) {
      byte[] backfilled;
      try {
        backfilled = Objects.requireNonNullElse(mapper.rewrite(record), record);
      } catch (RefusalException e) {
        backfilled = record;
      }
      assertThat(write.tryApply(mapper, record)).isEqualTo(write.tryApply(mapper, backfilled));
      if (inSecondAttempt && write.tryApply(fixture.dual, record) instanceof Bytes written) {
        record = written.toByteArray();
      }
    }
  }

  private static byte[] assertPurgeLeavesOneShape(
      Fixture fixture, Stage stage, byte[] record, String shape) {
    byte[] purged = assertRewritePreserves(fixture.dual, fixture.mappers.get(stage), record, shape);
    RecordMapper finished = RecordMappers.create(fixture.table.withStage(stage).finishMigration());
    Row row = fixture.dual.read(record, shape);
    assertThat(finished.read(purged, shape)).isEqualTo(row);
    assertThat(purged)
        .hasSameSizeAs(finished.put(null, shape, row, 1))
        .hasSameSizeAs(fixture.mappers.get(stage).put(record, shape, row, 1));
    return purged;
  }

  private static byte[] assertRewritePreserves(
      RecordMapper before, RecordMapper after, byte[] record, String... shapes) {
    byte[] changed = after.rewrite(record);
    assertThat(after.inspect(record) == Finding.NEEDS_REWRITE).isEqualTo(changed != null);
    byte[] rewritten = changed == null ? record : changed;
    for (String shape : shapes) {
      assertThat(before.read(record, shape))
          .isEqualTo(after.read(record, shape))
          .isEqualTo(after.read(rewritten, shape));
    }
    assertThat(RecordMapper.readVersion(rewritten)).isEqualTo(RecordMapper.readVersion(record));
    assertThat(after.inspect(rewritten)).isIn(Finding.CLEAN, Finding.UNPARSED);
    return rewritten;
  }

  @Provide
  Arbitrary<History> generateHistories() {
    return generateHistoriesOf(Arbitraries.of(FIXTURES));
  }

  @Provide
  Arbitrary<History> generateFallibleHistories() {
    // Each direction fails on a negative count.
    Fixture fallible =
        new Fixture(
            SPLIT,
            "transform: {columns: [count], into: [{name: size, type: integer}], up: {size: int(uint(count))}, down: {count: int(uint(size))}}");
    return generateHistoriesOf(
        Arbitraries.oneOf(Arbitraries.of(FIXTURES), Arbitraries.just(fallible)));
  }

  private static Arbitrary<History> generateHistoriesOf(Arbitrary<Fixture> fixtures) {
    return fixtures
        .flatMap(
            fixture ->
                Combinators.combine(
                        generateRows(TABLE.shape(), true),
                        Arbitraries.of(fixture.table.getReadableShapes())
                            .flatMap(OperationPropertiesTest::generateWrites)
                            .list()
                            .ofMaxSize(5))
                    .as((initial, writes) -> new History(fixture, initial, writes)))
        .withoutEdgeCases();
  }

  private static Arbitrary<Write> generateWrites(Shape shape) {
    return Arbitraries.of(true, false)
        .flatMap(
            replace ->
                generateRows(shape, replace).map(row -> new Write(shape.name(), row, replace)));
  }

  private static Arbitrary<Row> generateRows(Shape shape, boolean complete) {
    List<Arbitrary<Row>> cells =
        shape.columns().stream()
            .map(
                column ->
                    generateValues(column.type())
                        .injectNull(column.nullable() ? 0.2 : 0)
                        .map(value -> Row.of(column.name(), value))
                        .injectNull(complete && !column.nullable() ? 0 : 0.4))
            .toList();
    return Combinators.combine(cells)
        .as(
            rows -> {
              Row.Builder row = Row.builder();
              rows.stream().filter(Objects::nonNull).forEach(row::setAll);
              return row.build();
            });
  }

  private static Arbitrary<?> generateValues(ColumnType type) {
    return switch (type) {
      case TEXT ->
          Arbitraries.oneOf(
              Arbitraries.of(
                  "",
                  " ",
                  "null",
                  "a\0\0",
                  "1..9",
                  "Mary Ann Lee",
                  "12 elm st  #4\nsalem or 97301",
                  "😀".repeat(40)),
              Arbitraries.strings().ofMaxLength(8));
      case INTEGER ->
          Arbitraries.oneOf(
              Arbitraries.longs(), Arbitraries.of(0L, -128L, 128L, Long.MIN_VALUE, Long.MAX_VALUE));
      case DOUBLE ->
          Arbitraries.of(0.0, -0.0, 0.1, Double.NaN, Double.MIN_VALUE, Double.NEGATIVE_INFINITY);
      case BOOLEAN -> Arbitraries.of(true, false);
      case BYTES -> Arbitraries.bytes().array(byte[].class).ofMaxSize(4).map(Bytes::copyOf);
    };
  }
}
