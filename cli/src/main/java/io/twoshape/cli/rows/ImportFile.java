package io.twoshape.cli.rows;

import com.google.common.collect.Iterators;
import com.google.common.hash.Hashing;
import io.twoshape.cli.rowfile.FileShape;
import io.twoshape.cli.rowfile.RowFormat;
import io.twoshape.cli.rowfile.RowReader;
import io.twoshape.cli.rowfile.RowReader.Chunk;
import io.twoshape.client.ReadResult;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.plan.input.TextFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A file of rows in one shape. It is read twice, so that a defect anywhere is found before the
 * first write.
 *
 * @param name the file's name in error messages
 */
record ImportFile(String name, Path path, RowFormat format, Table table, Shape shape) {
  private static final int HASH_PARTITION_COUNT = 16;

  private record Entry(long line, Mutation mutation) {}

  /**
   * Returns the row count, or throws {@link InvalidInputException} for the first defect.
   *
   * @param liveRows reads the row that a conditional write would replace
   */
  long validateRows(Function<String, CompletableFuture<Optional<ReadResult>>> liveRows) {
    RecordMapper mapper = RecordMappers.create(table);
    Consumer<Mutation> check =
        mutation -> {
          mapper.validateKey(mutation.key());
          mapper.put(null, shape.name(), mutation.columns(), 1);
        };
    Queue<long[]> keyHashes = new ConcurrentLinkedQueue<>();
    processChunks(
        WorkQueue.LOCAL_WORKER_COUNT,
        chunks ->
            chunks.forEachRemaining(
                rows -> {
                  List<Entry> chunk = decodeChunk(rows, check);
                  keyHashes.add(
                      chunk.stream().mapToLong(entry -> hashKey(entry.mutation().key())).toArray());
                  validateReplacements(chunk, mapper, liveRows);
                }));
    requireDistinctKeys(keyHashes);
    return keyHashes.stream().mapToLong(hashes -> hashes.length).sum();
  }

  /** Runs {@code worker} on several threads, each with its share of the file's chunks. */
  void processMutations(Consumer<Iterator<List<Mutation>>> worker) {
    processChunks(
        WorkQueue.WORKER_COUNT,
        chunks ->
            worker.accept(
                Iterators.transform(
                    chunks,
                    rows -> decodeChunk(rows, _ -> {}).stream().map(Entry::mutation).toList())));
  }

  /** Whether a correction may clear unparsed text depends on the row that it replaces. */
  private void validateReplacements(
      List<Entry> chunk,
      RecordMapper mapper,
      Function<String, CompletableFuture<Optional<ReadResult>>> liveRows) {
    List<Entry> conditional =
        chunk.stream().filter(entry -> entry.mutation().expectedVersion() > 0).toList();
    List<CompletableFuture<Optional<ReadResult>>> reads =
        conditional.stream().map(entry -> liveRows.apply(entry.mutation().key())).toList();
    for (int i = 0; i < conditional.size(); i++) {
      Mutation mutation = conditional.get(i).mutation();
      try {
        ClusterConnection.awaitResult(reads.get(i))
            .filter(live -> live.version() == mutation.expectedVersion())
            .map(live -> mapper.put(null, shape.name(), live.columns(), 1))
            .ifPresent(previous -> mapper.put(previous, shape.name(), mutation.columns(), 2));
      } catch (RefusalException e) {
        throw new InvalidInputException(name, conditional.get(i).line(), e.getMessage());
      }
    }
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
                  String key = createFileShape().toMutation(fileRow).key();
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
      action.accept(format.createReader(name, input, createFileShape().toShape()));
    } catch (IOException e) {
      throw TextFiles.describeFailure(name, e);
    }
  }

  private FileShape createFileShape() {
    return new FileShape(table.key(), shape, true);
  }

  private List<Entry> decodeChunk(Chunk chunk, Consumer<Mutation> check) {
    FileShape fileShape = createFileShape();
    List<Entry> entries = new ArrayList<>();
    chunk.forEachRow(
        (fileRow, line) -> {
          Mutation mutation = fileShape.toMutation(fileRow);
          check.accept(mutation);
          entries.add(new Entry(line, mutation));
        });
    return entries;
  }

  private static long hashKey(String key) {
    return Hashing.farmHashFingerprint64().hashString(key, StandardCharsets.UTF_8).asLong();
  }
}
