package io.twoshape.cli.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.SchemaFile;
import io.twoshape.plan.input.TextFiles;
import io.twoshape.server.driver.RowTransfer.LiveRow;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ImportValidatorTest {
  private static final Table TABLE =
      Plan.parse("plan", TextFiles.read(Path.of("../examples/split-address.yaml")))
          .attach(
              SchemaFile.parse("schema", TextFiles.read(Path.of("../examples/shipments.yaml")))
                  .getFirst(),
              2)
          .withStage(Migration.Stage.DUAL);
  private static final RecordMapper MAPPER = RecordMappers.create(TABLE);

  @Test
  void emptyCellsEraseNoUnparsedTextThatIsWrittenAfterTheValidation() {
    Row.Builder nulls = Row.builder();
    List.of("street", "unit", "city", "region", "postal_code", "country", "address_unparsed")
        .forEach(name -> nulls.set(name, null));
    Row row = nulls.build();
    Mutation mutation = new Mutation(Mutation.Kind.UPSERT, "k", row, Mutation.ANY_VERSION);
    ImportValidator validator =
        new ImportValidator(
            "f",
            TABLE,
            TABLE.getWritableShapes().getLast(),
            false,
            _ -> CompletableFuture.completedFuture(Optional.empty()));
    validator.validateMutation(mutation, 1).ifPresent(Runnable::run);
    List<Mutation> batch = validator.expandMutation(mutation);

    assertThat(applyPatches("1 Elm St, Boston, MA 02108", batch)).isEqualTo(row);
    assertThatThrownBy(() -> applyPatches("behind the mill", batch))
        .hasMessageContaining("address_unparsed has text");
  }

  @Test
  void replaceRemovesUnparsedTextOfARequiredColumn() {
    Table source =
        SchemaFile.parse(
                "schema",
                "{table: shipments, shape: v1, key: {name: id, type: text}, columns: [{name: address, type: text, nullable: false}]}")
            .getFirst();
    Table table =
        Plan.parse("plan", TABLE.migration().planText())
            .attach(source, 2)
            .withStage(Migration.Stage.DUAL);
    RecordMapper mapper = RecordMappers.create(table);
    byte[] record = mapper.put(null, "v1", Row.of("address", "behind the mill"), 1);
    LiveRow live = new LiveRow("v2", 1, mapper.read(record, "v2"));
    ImportValidator validator =
        new ImportValidator(
            "f",
            table,
            table.getWritableShapes().getLast(),
            true,
            _ -> CompletableFuture.completedFuture(Optional.of(live)));
    Mutation put =
        new Mutation(Mutation.Kind.PUT, "k", Row.of("city", "Salem"), Mutation.ANY_VERSION);

    validator.validateMutation(put, 1).ifPresent(Runnable::run);
    List<Mutation> batch = validator.expandMutation(put);
    byte[] restored =
        mapper.put(
            mapper.patch(record, "v2", batch.getFirst().columns(), 2),
            "v2",
            batch.getLast().columns(),
            2);

    assertThat(mapper.read(restored, "v2")).isEqualTo(put.columns());
    assertThat(mapper.read(restored, "v1")).isEqualTo(Row.of("address", "Salem"));
  }

  private static Row applyPatches(String liveAddress, List<Mutation> patches) {
    byte[] record = MAPPER.put(null, "v1", Row.of("address", liveAddress), 1);
    for (Mutation patch : patches) {
      record = MAPPER.patch(record, "v2", patch.columns(), 2);
    }
    return MAPPER.read(record, "v2");
  }
}
