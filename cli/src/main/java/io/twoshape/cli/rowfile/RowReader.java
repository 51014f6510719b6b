package io.twoshape.cli.rowfile;

import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.plan.input.InvalidInputException;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits a file into chunks of rows, which can be decoded in parallel. Any defect throws {@link
 * InvalidInputException}.
 */
public interface RowReader {
  /** Some consecutive rows that are not decoded yet. */
  interface Chunk {
    /**
     * Passes each row and its line number to {@code action}, and reports a {@link RefusalException}
     * from it at that line.
     */
    void forEachRow(ObjLongConsumer<Row> action);
  }

  /** Returns the next chunk, or null at the end of the file. */
  @Nullable Chunk readChunk();

  /** As {@link Chunk#forEachRow} for all remaining chunks. */
  default void forEachRow(ObjLongConsumer<Row> action) {
    for (Chunk chunk = readChunk(); chunk != null; chunk = readChunk()) {
      chunk.forEachRow(action);
    }
  }
}
