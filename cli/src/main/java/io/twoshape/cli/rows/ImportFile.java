package io.twoshape.cli.rows;

import com.google.common.collect.Iterators;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.twoshape.cli.rowfile.FileShape;
import io.twoshape.cli.rowfile.RowFormat;
import io.twoshape.cli.rowfile.RowReader;
import io.twoshape.cli.rowfile.RowReader.RawRow;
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
import org.jspecify.annotations.Nullable;

/**
 * A file of rows in one shape. It is read twice, so that a defect anywhere is found before the
 * first write.
 *
 * @param name the file's name in error messages
 */
record ImportFile(String name, Path path, RowFormat format, Table table, Shape shape) {
  private static final int CHUNK_ROW_COUNT_MAX = 1024;
  private static final int CHUNK_LENGTH_MAX = 1 << 20;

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
        chunks ->
            chunks.forEachRemaining(
                rows -> {
                  List<Entry> chunk = decodeChunk(rows, check);
                  keyHashes.add(chunk.stream().mapToLong(ImportFile::hashKey).toArray());
                  validateReplacements(chunk, mapper, liveRows);
                }));
    long[] hashes = Longs.concat(keyHashes.toArray(long[][]::new));
    requireDistinctKeys(hashes);
    return hashes.length;
  }

  /** Runs {@code worker} on several threads, each with its share of the file's chunks. */
  void processMutations(Consumer<Iterator<List<Mutation>>> worker) {
    processChunks(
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
  private void requireDistinctKeys(long[] hashes) {
    Arrays.sort(hashes);
    long[] repeated =
        IntStream.range(1, hashes.length)
            .filter(i -> hashes[i] == hashes[i - 1])
            .mapToLong(i -> hashes[i])
            .toArray();
    if (repeated.length == 0) {
      return;
    }
    Map<String, Long> firstLines = new HashMap<>();
    readFile(
        reader -> {
          for (RawRow row = reader.readNext(); row != null; row = reader.readNext()) {
            Entry entry = decodeRow(row, _ -> {});
            Long firstLine =
                Arrays.binarySearch(repeated, hashKey(entry)) < 0
                    ? null
                    : firstLines.putIfAbsent(entry.mutation().key(), entry.line());
            if (firstLine != null) {
              throw new InvalidInputException(
                  name,
                  entry.line(),
                  "duplicate key: line "
                      + firstLine
                      + " has the same '"
                      + table.key().name()
                      + "'");
            }
          }
        });
  }

  private void processChunks(Consumer<Iterator<List<RawRow>>> worker) {
    readFile(reader -> WorkQueue.<List<RawRow>>processItems(() -> readChunk(reader), worker));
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

  private static @Nullable List<RawRow> readChunk(RowReader reader) {
    List<RawRow> rows = new ArrayList<>();
    int length = 0;
    while (rows.size() < CHUNK_ROW_COUNT_MAX && length < CHUNK_LENGTH_MAX) {
      RawRow row = reader.readNext();
      if (row == null) {
        break;
      }
      rows.add(row);
      length += row.length();
    }
    return rows.isEmpty() ? null : rows;
  }

  private List<Entry> decodeChunk(List<RawRow> rows, Consumer<Mutation> check) {
    return rows.stream().map(row -> decodeRow(row, check)).toList();
  }

  private Entry decodeRow(RawRow row, Consumer<Mutation> check) {
    return row.decode(
        fileRow -> {
          Mutation mutation = createFileShape().toMutation(fileRow);
          check.accept(mutation);
          return new Entry(row.line(), mutation);
        });
  }

  private static long hashKey(Entry entry) {
    return Hashing.farmHashFingerprint64()
        .hashString(entry.mutation().key(), StandardCharsets.UTF_8)
        .asLong();
  }
}
