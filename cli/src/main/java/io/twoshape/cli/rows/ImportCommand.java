package io.twoshape.cli.rows;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.cli.ExitStatus;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.server.driver.RowSource;
import io.twoshape.server.driver.RowTransfer;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code twoshape import}. */
@Command(
    name = "import",
    description = "Write rows from a CSV, JSON Lines or text dump file, or generated rows.",
    footer =
        "%nColumns that the file does not name are kept. A file with any defect changes nothing.")
public final class ImportCommand implements Callable<Integer> {

  private static final long GENERATED_COUNT_MAX = 1_000_000_000_000L;

  @Spec CommandSpec command;
  @Mixin DirectoryOption directory;
  @Mixin TableOption tableOption;
  @Mixin ImportOptions options;

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "The file, or - for standard input.")
  @Nullable Path file;

  @Option(
      names = "--generate",
      paramLabel = "N",
      description = "Write N synthetic rows instead of a file, skipping keys that exist.")
  @Nullable Long generatedCount;

  @Option(names = "--seed", paramLabel = "N", description = "The seed of --generate (default: 1).")
  long seed = 1;

  @Option(
      names = "--shape",
      paramLabel = "NAME",
      description = "Default: the writable shape that the file fits.")
  @Nullable String shapeName;

  @Override
  public Integer call() throws IOException {
    if ((file == null) == (generatedCount == null)) {
      throw CommandException.forBadInput("give either FILE or --generate N");
    }
    if (file == null && options.replace) {
      throw CommandException.forBadInput(
          "--replace requires FILE; --generate never overwrites a row");
    }
    long count = Objects.requireNonNullElse(generatedCount, 0L);
    if (count < 0 || count > GENERATED_COUNT_MAX) {
      throw CommandException.forBadInput(
          "--generate must be between 0 and " + GENERATED_COUNT_MAX + ", not " + count);
    }
    try (RowSource source = directory.openRowSource()) {
      RowTransfer transfer = source.getTransfer();
      Table table = tableOption.selectTable(source.listTables());
      List<Shape> shapes =
          shapeName == null
              ? table.getWritableShapes()
              : List.of(TableOption.selectShape("writable", shapeName, table.getWritableShapes()));
      Importer importer =
          new Importer(
              transfer, table, command.commandLine().getOut(), command.commandLine().getErr());
      if (file == null) {
        importer.importGeneratedRows(shapes.getFirst(), count, seed);
      } else {
        // An export of the new shape must not replace rows in the old one after a rollback.
        importFile(
            importer,
            file,
            shapeName == null && options.replace ? table.getReadableShapes() : shapes);
      }
    }
    return ExitStatus.DONE;
  }

  private void importFile(Importer importer, Path source, List<Shape> shapes) throws IOException {
    String name = source.toString();
    if (shapeName == null) {
      importer.requireDistinguishable(options.getFormat(name));
    }
    boolean isStandardInput = name.equals("-");
    if (!isStandardInput && (Files.isRegularFile(source) || Files.isDirectory(source))) {
      importer.importFile(name, source, options, shapes);
      return;
    }
    // A pipe cannot be read twice.
    Path copy = Files.createTempFile("twoshape-import", null);
    copy.toFile().deleteOnExit();
    try (var input = isStandardInput ? System.in : Files.newInputStream(source);
        OutputStream output = Files.newOutputStream(copy)) {
      input.transferTo(output);
    }
    importer.importFile(isStandardInput ? "standard input" : name, copy, options, shapes);
  }
}
