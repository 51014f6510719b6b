package io.twoshape.cli.rows;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterators;
import io.twoshape.cli.CommandException;
import io.twoshape.cli.rowfile.RowFormat;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.format.RowJson;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.server.ClusterException;
import io.twoshape.server.driver.RowTransfer;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs one import into one table, and reports its progress. */
final class Importer {
  private static final int GENERATED_CHUNK_SIZE = 1024;
  private static final int PROGRESS_ROW_COUNT = 1_000_000;

  private interface MutationSource {
    /** Runs {@code worker} on several threads, each with its share of the chunks. */
    void processMutations(Consumer<Iterator<List<Mutation>>> worker);
  }

  private final RowTransfer transfer;
  private final Table table;
  private final PrintWriter results;
  private final PrintWriter progress;
  private final Stopwatch stopwatch = Stopwatch.createStarted();
  private final AtomicLong submittedCount = new AtomicLong();
  private final AtomicLong writtenCount = new AtomicLong();
  private final AtomicLong skippedCount = new AtomicLong();
  private final AtomicLong refusedCount = new AtomicLong();

  Importer(RowTransfer transfer, Table table, PrintWriter results, PrintWriter progress) {
    this.transfer = transfer;
    this.table = table;
    this.results = results;
    this.progress = progress;
  }

  void importGeneratedRows(Shape shape, long rowCount, long seed) {
    RowGenerator generator = new RowGenerator(table, shape, seed);
    AtomicLong nextIndex = new AtomicLong();
    Supplier<@Nullable Long> chunkStarts =
        () ->
            nextIndex.get() < rowCount
                ? Long.valueOf(nextIndex.getAndAdd(GENERATED_CHUNK_SIZE))
                : null;
    LongFunction<List<Mutation>> generateChunk =
        start ->
            LongStream.range(start, Math.min(rowCount, start + GENERATED_CHUNK_SIZE))
                .mapToObj(generator::generateMutation)
                .toList();
    writeRows(
        shape,
        rowCount,
        worker ->
            WorkQueue.<Long>processItems(
                chunkStarts,
                starts -> worker.accept(Iterators.transform(starts, generateChunk::apply))),
        List::of,
        _ -> {});
    reportSkippedCount("that existed already");
  }

  private record ValidFile(ImportFile file, ImportValidator validator, long rowCount) {}

  /** Imports the file in the first of {@code shapes} in which all of it is valid. */
  void importFile(String name, Path path, ImportOptions options, List<Shape> shapes) {
    ValidFile valid = validateFile(name, path, options, shapes);
    writeRows(
        valid.file.shape(),
        valid.rowCount,
        valid.file::processMutations,
        valid.validator::expandMutation,
        this::reportSkippedKey);
    reportSkippedCount("that changed after the export");
  }

  private ValidFile validateFile(
      String name, Path path, ImportOptions options, List<Shape> shapes) {
    // The shape decides which columns --replace removes.
    boolean needsSingleShape =
        options.replace
            && !Set.copyOf(shapes.getFirst().getColumnNames())
                .equals(Set.copyOf(shapes.getLast().getColumnNames()));
    Set<String> defects = new LinkedHashSet<>();
    List<ValidFile> validFiles = new ArrayList<>();
    for (Shape shape : shapes) {
      if (validFiles.isEmpty() || needsSingleShape) {
        ImportFile file = new ImportFile(name, path, options, table, shape);
        ImportValidator validator = file.createValidator(transfer.createReader(table, shape));
        try {
          validFiles.add(new ValidFile(file, validator, file.validateRows(validator)));
        } catch (InvalidInputException e) {
          defects.add(e.getMessage());
        }
      }
    }
    if (validFiles.size() > 1 && validFiles.getFirst().rowCount > 0) {
      throw CommandException.forBadInput(
          "--shape is required, because the file fits shapes %s and %s, in which --replace removes different columns; give the shape that export printed"
              .formatted(shapes.getFirst().name(), shapes.getLast().name()));
    }
    if (validFiles.isEmpty()) {
      throw CommandException.forBadInput(
          (defects.size() > 1 ? "the file fits neither shape:\n  " : "")
              + String.join("\n  ", defects));
    }
    TableOption.selectShape(
        "writable", validFiles.getFirst().file.shape().name(), table.getWritableShapes());
    return validFiles.getFirst();
  }

  /**
   * Compares the readable shapes, because the file may be an export of one that is not writable.
   */
  void requireDistinguishable(RowFormat format) {
    Shape source = table.getReadableShapes().getFirst();
    Shape target = table.getReadableShapes().getLast();
    // A header names its columns in any letter case.
    BiPredicate<String, String> matchesName =
        format == RowFormat.JSONL ? String::equals : String::equalsIgnoreCase;
    for (Column column : source.columns()) {
      if (target.columns().stream()
          .anyMatch(
              other ->
                  matchesName.test(other.name(), column.name()) && other.id() != column.id())) {
        throw CommandException.forBadInput(
            "--shape is required, because column '"
                + column.name()
                + "' differs between shapes "
                + source.name()
                + " and "
                + target.name());
      }
    }
  }

  private void writeRows(
      Shape shape,
      long rowCount,
      MutationSource source,
      Function<Mutation, List<Mutation>> expander,
      Consumer<String> onSkippedKey) {
    try {
      source.processMutations(
          chunks -> writeChunks(shape, rowCount, chunks, expander, onSkippedKey));
    } catch (ClusterException e) {
      throw CommandException.forFailure(
          String.format(
              Locale.ROOT,
              "the import stopped with at least %,d of %,d rows written: %s",
              writtenCount.get(),
              rowCount,
              e.getMessage()));
    }
    if (refusedCount.get() > 0) {
      throw CommandException.forFailure(
          String.format(
              Locale.ROOT,
              "the database refused %s after the validation; %,d of %,d rows are written",
              RowCounts.formatRowCount(refusedCount.get()),
              writtenCount.get(),
              rowCount));
    }
    results.printf(
        Locale.ROOT,
        "Imported %s into %s (shape %s) in %.1f s.%n",
        RowCounts.formatRowCount(writtenCount.get()),
        table.name(),
        shape.name(),
        stopwatch.elapsed().toMillis() / 1000.0);
  }

  private void reportSkippedCount(String reason) {
    if (skippedCount.get() > 0) {
      results.printf("Skipped %s %s.%n", RowCounts.formatRowCount(skippedCount.get()), reason);
    }
  }

  private void writeChunks(
      Shape shape,
      long rowCount,
      Iterator<List<Mutation>> chunks,
      Function<Mutation, List<Mutation>> expander,
      Consumer<String> onSkippedKey) {
    try (RowTransfer.Writer writer =
        transfer.openWriter(table, shape, onSkippedKey, this::reportRefusedKey)) {
      try {
        chunks.forEachRemaining(
            chunk -> {
              chunk.forEach(mutation -> writer.addRow(expander.apply(mutation)));
              reportProgress(chunk.size(), rowCount);
            });
        writer.finishWrites();
      } finally {
        writtenCount.addAndGet(writer.getWrittenCount());
        skippedCount.addAndGet(writer.getSkippedCount());
      }
    }
  }

  private void reportProgress(int chunkSize, long rowCount) {
    long count = submittedCount.addAndGet(chunkSize);
    long remainder = count % PROGRESS_ROW_COUNT;
    if (remainder < chunkSize) {
      progress.printf(Locale.ROOT, "Sent %,d of %,d rows%n", count - remainder, rowCount);
    }
  }

  private void reportSkippedKey(String key) {
    progress.println("Skipped " + formatKey(key) + ": the row has changed");
  }

  private void reportRefusedKey(String key, String reason) {
    refusedCount.incrementAndGet();
    progress.println("Refused " + formatKey(key) + ": " + reason);
  }

  // JSON escapes any control characters in the key.
  private String formatKey(String key) {
    return RowJson.format(Row.of(table.key().name(), key));
  }
}
