package io.twoshape.cli.plan;

import io.twoshape.cli.ExitStatus;
import io.twoshape.cli.rowfile.FileShape;
import io.twoshape.cli.rowfile.JsonLinesReader;
import io.twoshape.cli.rowfile.JsonLinesWriter;
import io.twoshape.cli.rowfile.RowReader;
import io.twoshape.cli.rowfile.RowReader.Chunk;
import io.twoshape.cli.rowfile.RowWriter;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.SchemaFile;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code twoshape plan translate}. */
@Command(
    name = "translate",
    description = "Translate JSON Lines rows from standard input, without a cluster.")
final class PlanTranslateCommand implements Callable<Integer> {
  @Parameters(paramLabel = "PLAN", description = "The plan file.")
  Path planFile;

  @Option(
      names = "--down",
      description = "Translate from the plan's 'to' shape to its 'from' shape.")
  boolean down;

  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description =
          "Take column names and types from this schema file instead of from the JSON values.")
  @Nullable Path schemaFile;

  @Override
  public Integer call() throws IOException {
    Plan plan = Plan.load(planFile);
    Shape inputShape = null;
    if (schemaFile != null) {
      Table table = plan.selectTable(SchemaFile.load(schemaFile));
      List<Shape> shapes = plan.attach(table, 1).getReadableShapes();
      inputShape =
          new FileShape(table.key(), down ? shapes.getLast() : shapes.getFirst(), true).toShape();
      plan = plan.bindTable(table);
    }
    RowReader reader = new JsonLinesReader("standard input", System.in, inputShape);
    RowWriter writer = new JsonLinesWriter(new FileOutputStream(FileDescriptor.out));
    Function<Row, Row> translation = down ? plan::translateDown : plan::translateUp;
    try {
      for (Chunk chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
        List<Row> rows = new ArrayList<>();
        try {
          chunk.forEachRow((row, _) -> rows.add(translation.apply(row)));
        } finally {
          // The rows before a defect are still written.
          for (Row row : rows) {
            writer.writeRow(row);
          }
        }
        // A person or a coprocess waits for this answer before sending more.
        if (System.in.available() == 0) {
          writer.flush();
        }
      }
    } finally {
      writer.flush();
    }
    return ExitStatus.DONE;
  }
}
