package io.twoshape.simulator.workload;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.row.Bytes;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.simulator.cluster.RandomChoices;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Draws rows and patches. Each holds a serial number, so a read identifies the write that it saw.
 */
final class SimRowGenerator {
  private static final List<String> SPLIT_COLUMNS =
      List.of("street", "unit", "city", "region", "postal_code", "country", "address_unparsed");

  private final RandomGenerator random;
  private final Plan secondPlan;
  private final Supplier<Epoch> epochSupplier;
  private int serial;

  /** Creates a generator whose v3 rows are v2 rows that {@code secondPlan} translated. */
  SimRowGenerator(RandomGenerator random, Plan secondPlan, Supplier<Epoch> epochSupplier) {
    this.epochSupplier = epochSupplier;
    this.secondPlan = secondPlan;
    this.random = random;
  }

  Row drawRow(String shape) {
    // The store must refuse a PUT without an address on a row whose address is unparsed.
    Row address =
        switch (random.nextInt(12)) {
          case 0 -> Row.EMPTY;
          case 1 -> createNullAddress(shape);
          default -> drawAddress(shape);
        };
    Row.Builder row = address.toBuilder().setAll(drawStatus());
    if (!shape.equals("v3")) {
      row.set(
          "notes",
          RandomChoices.pickOne(random, Arrays.asList("note-" + serial, "", "null", null)));
    }
    return row.setAll(drawOptionalColumns(shape)).build();
  }

  Row drawPatch(String shape) {
    return switch (random.nextInt(5)) {
      case 0 -> drawAddress(shape);
      // The store must refuse a city on a row whose address is unparsed.
      case 1 -> shape.equals("v1") ? drawAddress(shape) : Row.of("city", "Town " + ++serial);
      case 2 -> drawStatus().toBuilder().setAll(drawOptionalColumns(shape)).build();
      default -> drawStatus();
    };
  }

  /** Returns {@code read} as an application saves it: with fewer or more nulls, and small edits. */
  Row drawSave(String shape, Row read) {
    Map<String, @Nullable Object> columns = read.toMap();
    switch (random.nextInt(3)) {
      case 0 -> columns.values().removeIf(Objects::isNull);
      case 1 -> createNullAddress(shape).toMap().forEach(columns::putIfAbsent);
      default -> {}
    }
    if (random.nextBoolean()) {
      columns.putAll(drawStatus().toMap());
    }
    if (random.nextBoolean() && read.get("address") instanceof String address) {
      // Corrects the house number or the last digit of the postal code.
      String digitPattern = random.nextBoolean() ? "^\\d" : "\\d(?=\\D*$)";
      columns.put("address", address.replaceFirst(digitPattern, "" + random.nextInt(1, 10)));
    }
    return Row.copyOf(columns);
  }

  Row createNullAddress(String shape) {
    if (shape.equals("v1")) {
      return Row.of("address", null);
    }
    Row.Builder row = Row.builder();
    SPLIT_COLUMNS.forEach(name -> row.set(name, null));
    return translateFromV2(shape, row.build());
  }

  private Row translateFromV2(String shape, Row row) {
    return shape.equals("v2") ? row : secondPlan.translateUp(row);
  }

  /** Draws the columns that are not text, which differ between {@link PlanVariants}. */
  private Row drawOptionalColumns(String shape) {
    Table table = epochSupplier.get().findTable(Shipments.TABLE);
    Shape definition =
        Objects.requireNonNullElse(table, Shipments.TABLES.getFirst()).findReadableShape(shape);
    Row.Builder row = Row.builder();
    for (Column column : definition == null ? List.<Column>of() : definition.columns()) {
      if (column.type() == ColumnType.BYTES && random.nextBoolean()) {
        row.set(column.name(), Bytes.copyOf(new byte[] {(byte) serial, 0, 0}));
      } else if (column.type() == ColumnType.INTEGER && random.nextInt(3) > 0) {
        row.set(column.name(), random.nextInt(5) == 0 ? null : 1000L * serial);
      }
    }
    return row.build();
  }

  private Row drawStatus() {
    return Row.of("status", "status-" + ++serial);
  }

  private Row drawAddress(String shape) {
    serial++;
    if (shape.equals("v1")) {
      return Row.of(
          "address",
          switch (random.nextInt(5)) {
            case 0 -> "ask at gate " + serial;
            // Translating this text back and forth would add commas.
            case 1 -> serial + " main st springfield il 62704";
            default -> serial + " Main St, Springfield, IL 62704";
          });
    }
    Row.Builder row = createNullAddress("v2").toBuilder();
    if (random.nextInt(6) == 0) {
      row.set("address_unparsed", "ask at door " + serial);
    } else {
      row.set("street", serial + " Oak Ave")
          // The old shape cannot represent this unit, so translating it back would change the row.
          .set("unit", random.nextBoolean() ? "rear, left" : null)
          .set("city", "Salem")
          .set("region", "OR")
          .set("postal_code", random.nextBoolean() ? "97301" : "97301-1234")
          .set("country", random.nextBoolean() ? "US" : null);
    }
    return translateFromV2(shape, row.build());
  }
}
