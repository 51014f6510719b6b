package io.twoshape.testkit.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.SchemaFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class ShipmentGeneratorTest {
  private static final int ROW_COUNT = 5000;

  @Test
  void rowDependsOnlyOnSeedAndIndex() {
    assertThat(new ShipmentGenerator(1).generateRow(7))
        .isEqualTo(new ShipmentGenerator(1).generateRow(7))
        .isNotEqualTo(new ShipmentGenerator(1).generateRow(8))
        .isNotEqualTo(new ShipmentGenerator(2).generateRow(6));
  }

  @Test
  void splittingTheAddressesLosesNothing() {
    Table table = SchemaFile.load(Path.of("../../examples/shipments.yaml")).getFirst();
    RecordMapper mapper =
        RecordMappers.create(
            Plan.load(Path.of("../../examples/split-address.yaml")).attach(table, 2));
    ShipmentGenerator generator = new ShipmentGenerator(1);

    for (int index = 0; index < 200_000; index++) {
      byte[] record =
          mapper.put(null, ShipmentGenerator.OLD_SHAPE, generator.generateRow(index), 1);
      assertThat(mapper.findLoss(ByteSlice.of(record))).isNull();
    }
  }

  @Test
  void keysSortAsIndexesDo() {
    assertThat(Stream.of(0L, 9L, 10L, 999_999_999_999L).map(ShipmentGenerator::formatKey))
        .containsExactly(
            "shp-000000000000", "shp-000000000009", "shp-000000000010", "shp-999999999999");
  }

  @Test
  void rowsAverage300BytesAndCompressLessThanTwofold() throws IOException {
    ShipmentGenerator generator = new ShipmentGenerator(1);
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < ROW_COUNT; index++) {
      text.append(ShipmentGenerator.formatKey(index));
      generator.generateRow(index).toMap().values().forEach(text::append);
    }
    byte[] plain = text.toString().getBytes(StandardCharsets.UTF_8);
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(compressed)) {
      output.write(plain);
    }

    assertThat(plain.length / ROW_COUNT).isBetween(290, 310);
    assertThat(compressed.size()).isGreaterThan(plain.length / 2);
  }
}
