package io.twoshape.store.serving;

import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.schema.RecordMapper;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The records that a write's PUTs would insert, built before the write has a position. They are
 * only a cache: whatever is missing or does not apply is computed when the write is evaluated.
 */
public final class PreparedPuts {
  static final PreparedPuts NONE = new PreparedPuts(null, new byte[0][]);

  private final @Nullable RecordMapper mapper;

  /** By the index of the mutation. */
  private final byte[] @Nullable [] records;

  private PreparedPuts(@Nullable RecordMapper mapper, byte[] @Nullable [] records) {
    this.mapper = mapper;
    this.records = records;
  }

  /** Runs on any thread. */
  static PreparedPuts buildRecords(Target target, List<Mutation> mutations) {
    byte[] @Nullable [] records = new byte[mutations.size()][];
    int recordBytes = 0;
    try {
      for (int i = 0; i < records.length && recordBytes <= WriteEvaluator.RECORD_BYTES_MAX; i++) {
        Mutation mutation = mutations.get(i);
        if (mutation.kind() == Mutation.Kind.PUT || mutation.kind() == Mutation.Kind.UPSERT) {
          byte[] record = target.mapper().put(null, target.shape(), mutation.columns(), 0);
          records[i] = record;
          recordBytes += record.length;
        }
      }
    } catch (RefusalException _) {
      // The evaluation decides whether this refusal applies, and whether an earlier one precedes
      // it.
    }
    return new PreparedPuts(target.mapper(), records);
  }

  /** As {@link RecordMapper#put} for {@code mutation}, which is at {@code index} of the write. */
  @SuppressWarnings("ReferenceEquality") // A table keeps its mapper while it is unchanged.
  byte[] put(
      Target target, int index, Mutation mutation, byte @Nullable [] previous, long version) {
    RecordMapper current = target.mapper();
    byte[] record = current == mapper ? records[index] : null;
    return record != null && (previous == null || current.ignoresReplacedRecord(previous))
        ? RecordMapper.replaceVersion(record, version)
        : current.put(previous, target.shape(), mutation.columns(), version);
  }

  /** Counts each record twice, because building it has also decoded the row's columns. */
  int estimateHeapBytes() {
    int bytes = 0;
    for (byte[] record : records) {
      bytes += record == null ? 0 : 2 * record.length;
    }
    return bytes;
  }
}
