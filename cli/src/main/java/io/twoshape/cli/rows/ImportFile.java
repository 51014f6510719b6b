package io.twoshape.cli.rows;

import com.google.common.collect.Iterators;
import com.google.common.hash.Hashing;
import io.twoshape.cli.rowfile.FileShape;
import io.twoshape.cli.rowfile.RowReader;
import io.twoshape.cli.rowfile.RowReader.Chunk;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.plan.input.TextFiles;
import io.twoshape.server.driver.RowTransfer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A file of rows in one shape. It is read twice, so that a defect anywhere is found before the
 * first write.
 *
 * @param name the file's name in error messages
 */
record ImportFile(String name, Path path, ImportOptions options, Table table, Shape shape) {
  private static final int HASH_PARTITION_COUNT = 16;

  /** Bounds the live rows that one thread holds. */
  private static final int LIVE_READ_COUNT_MAX = 128;

  /** Returns a validator for which {@code liveRows} reads the row that a write would change. */
  ImportValidator createValidator(RowTransfer.Reader liveRows) {
    return new ImportValidator(name, table, shape, options.replace, liveRows);
  }

  /** Returns the row count, or throws {@link InvalidInputException} for the first defect. */
  long validateRows(ImportValidator validator) {
    Queue<long[]> keyHashes = new ConcurrentLinkedQueue<>();
    processChunks(
        WorkQueue.LOCAL_WORKER_COUNT,
        chunks -> chunks.forEachRemaining(chunk -> keyHashes.add(validateChunk(chunk, validator))));
    requireDistinctKeys(keyHashes);
    return keyHashes.stream().mapToLong(hashes -> hashes.length).sum();
  }

  /** Runs {@code worker} on several threads, each with its share of the file's chunks. */
  void processMutations(Consumer<Iterator<List<Mutation>>> worker) {
    processChunks(
        RowTransfer.WORKER_COUNT,
        chunks ->
            worker.accept(Iterators.transform(chunks, rows -> decodeChunk(rows, (_, _) -> {}))));
  }

  /** Returns the hashes of the chunk's keys. */
  private long[] validateChunk(Chunk chunk, ImportValidator validator) {
    Queue<Runnable> liveChecks = new ArrayDeque<>();
    List<Mutation> mutations =
        decodeChunk(
            chunk,
            (mutation, line) -> {
              validator.validateMutation(mutation, line).ifPresent(liveChecks::add);
              if (liveChecks.size() == LIVE_READ_COUNT_MAX) {
                liveChecks.remove().run();
              }
            });
    liveChecks.forEach(Runnable::run);
    return mutations.stream().mapToLong(mutation -> hashKey(mutation.key())).toArray();
  }

  /** Keeps 8 bytes per row, and reads the file again only if two keys have the same hash. */
  private void requireDistinctKeys(Collection<long[]> keyHashes) {
    long[] repeated =
        LongStream.range(0, HASH_PARTITION_COUNT)
            .parallel()
            .flatMap(partition -> findRepeatedHashes(keyHashes, partition))
            .sorted()
            .toArray();
    if (repeated.length == 0) {
      return;
    }
    Map<String, Long> firstLines = new HashMap<>();
    readFile(
        reader ->
            reader.forEachRow(
                (fileRow, line) -> {
                  String key = createFileShape().toMutation(fileRow, options.replace).key();
                  Long firstLine =
                      Arrays.binarySearch(repeated, hashKey(key)) < 0
                          ? null
                          : firstLines.putIfAbsent(key, line);
                  if (firstLine != null) {
                    throw new InvalidInputException(
                        name,
                        line,
                        "duplicate key: line "
                            + firstLine
                            + " has the same '"
                            + table.key().name()
                            + "'");
                  }
                }));
  }

  private static LongStream findRepeatedHashes(Collection<long[]> keyHashes, long partition) {
    LongStream.Builder selected = LongStream.builder();
    for (long[] hashes : keyHashes) {
      for (long hash : hashes) {
        if ((hash & (HASH_PARTITION_COUNT - 1)) == partition) {
          selected.add(hash);
        }
      }
    }
    long[] sorted = selected.build().sorted().toArray();
    return IntStream.range(1, sorted.length)
        .filter(i -> sorted[i] == sorted[i - 1])
        .mapToLong(i -> sorted[i]);
  }

  private void processChunks(int workerCount, Consumer<Iterator<Chunk>> worker) {
    readFile(reader -> WorkQueue.<Chunk>processItems(workerCount, reader::readChunk, worker));
  }

  private void readFile(Consumer<RowReader> action) {
    try (InputStream input = Files.newInputStream(path)) {
      action.accept(options.createReader(name, input, createFileShape().toShape()));
    } catch (IOException e) {
      throw TextFiles.describeFailure(name, e);
    }
  }

  private FileShape createFileShape() {
    return new FileShape(table.key(), shape, true);
  }

  private List<Mutation> decodeChunk(Chunk chunk, ObjLongConsumer<Mutation> check) {
    FileShape fileShape = createFileShape();
    List<Mutation> mutations = new ArrayList<>();
    chunk.forEachRow(
        (fileRow, line) -> {
          Mutation mutation = fileShape.toMutation(fileRow, options.replace);
          check.accept(mutation, line);
          mutations.add(mutation);
        });
    return mutations;
  }

  private static long hashKey(String key) {
    return Hashing.farmHashFingerprint64().hashString(key, StandardCharsets.UTF_8).asLong();
  }
}
