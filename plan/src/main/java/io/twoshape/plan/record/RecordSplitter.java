package io.twoshape.plan.record;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Splits a record into its <em>main part</em>, which is the record as purge leaves it after
 * contract, and its <em>companion part</em>, the cells that purge removes. If purge would have to
 * do more than remove those, as for an unconverted record, the main part is empty.
 *
 * <pre>companion part = (preceding bytes of the main part:varint  length:varint  bytes)*</pre>
 *
 * @param attempt the attempt of a converted record, or 0 if the plan changes no cell
 * @param roles by column id
 */
public record RecordSplitter(long attempt, List<Role> roles) {
  /** What contract does to a column. */
  public enum Role {
    KEPT,
    REMOVED,
    /** The column is in neither shape. */
    UNKNOWN
  }

  /** Returns the splitter of the table's migration, which is the same at every stage. */
  public static RecordSplitter forTable(Table table) {
    Migration migration = Objects.requireNonNull(table.migration(), "migration");
    Role[] roles = new Role[table.nextColumnId()];
    Arrays.fill(roles, Role.UNKNOWN);
    List<Integer> sourceIds = table.shape().listColumnIds();
    List<Integer> targetIds = migration.target().listColumnIds();
    sourceIds.forEach(id -> roles[id] = Role.REMOVED);
    targetIds.forEach(id -> roles[id] = Role.KEPT);
    return new RecordSplitter(
        sourceIds.equals(targetIds) ? 0 : migration.attempt(), List.of(roles));
  }

  /**
   * Replaces the contents of {@code main} and {@code column group} with the parts of {@code
   * record}.
   */
  public void splitRecord(ByteSlice record, ByteWriter main, ByteWriter columnGroup) {
    main.clear();
    columnGroup.clear();
    if (!trySplitCells(record, main, columnGroup)) {
      main.clear();
      columnGroup.clear();
      columnGroup.writeVarInt(0);
      columnGroup.writeSlice(record);
    }
  }

  /** Replaces the content of {@code record} with the record that has these parts. */
  public static void joinParts(ByteSlice main, ByteSlice columnGroup, ByteWriter record) {
    record.clear();
    int copiedBytes = 0;
    for (ByteReader input = columnGroup.createReader(); input.hasRemaining(); ) {
      int precedingBytes = input.readVarInt();
      record.writeRaw(
          main.getArray(), main.getOffset() + copiedBytes, precedingBytes - copiedBytes);
      copiedBytes = precedingBytes;
      int length = input.readLength();
      record.writeRaw(columnGroup.getArray(), input.skip(length), length);
    }
    record.writeRaw(
        main.getArray(), main.getOffset() + copiedBytes, main.getLength() - copiedBytes);
  }

  private Role getRole(int columnId) {
    if (columnId == Cells.TOMBSTONES_ID) {
      return Role.REMOVED;
    }
    return columnId < roles.size() ? roles.get(columnId) : Role.UNKNOWN;
  }

  private boolean trySplitCells(ByteSlice record, ByteWriter main, ByteWriter columnGroup) {
    ByteReader input = record.createReader();
    input.readVarLong(); // The version.
    long recordAttempt = Cells.readFormatAndAttempt(input);
    if (attempt != 0 && recordAttempt != attempt) {
      return false;
    }
    int lastRemovedId = Math.max(Cells.TOMBSTONES_ID, roles.lastIndexOf(Role.REMOVED));
    int keptStart = record.getOffset();
    while (input.hasRemaining()) {
      int start = input.getOffset();
      int columnId = input.readVarInt() >>> 1;
      input.skip(Math.max(0, input.readVarInt() - 1));
      Role role = getRole(columnId);
      if (role == Role.UNKNOWN) {
        return false;
      }
      if (attempt != 0 && columnId > lastRemovedId) {
        break; // The attempt that converted this record left no unknown cell.
      }
      if (role == Role.REMOVED) {
        main.writeRaw(record.getArray(), keptStart, start - keptStart);
        keptStart = input.getOffset();
        columnGroup.writeVarInt(main.size());
        columnGroup.writeSlice(ByteSlice.of(record.getArray(), start, keptStart - start));
      }
    }
    main.writeRaw(
        record.getArray(), keptStart, record.getOffset() + record.getLength() - keptStart);
    return true;
  }
}
