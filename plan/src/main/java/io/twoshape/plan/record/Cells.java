package io.twoshape.plan.record;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.MalformedDataException;
import io.twoshape.core.row.RowEncoder;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.plan.spi.TextFields;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An editable copy of one stored record. A cell is decoded only when it is read, and an unchanged
 * cell is copied as bytes. Each thread reuses one instance, so a record costs no allocation.
 *
 * <pre>
 * record = version:varint format:byte attempt:varint kept? cell*     (cells in order of column id)
 * cell   = (columnId &lt;&lt; 1 | derived):varint value           (see {@link CellCodec})
 * </pre>
 *
 * An absent column has no cell. {@code attempt} names the migration attempt that converted the
 * record, or is 0. {@code derived} marks a value that a translation produced. The cell with id 0,
 * if any, holds the varint ids of columns without a value that count as written by a client. If it
 * lists a column with a value, whose translation failed, 0 and that write's attempt follow. In an
 * unconverted record, 0 and the attempt of the last write precede those two. Only format 2 has
 * {@code kept}, the length and bytes of a list of {@link KeptValues}.
 */
final class Cells {
  /** The id of the key column, which has no cell of its own. */
  static final int TOMBSTONES_ID = 0;

  private static final ThreadLocal<Cells> INSTANCE = ThreadLocal.withInitial(Cells::new);
  private static final int FORMAT_VERSION = 1;
  private static final int KEPT_VALUES_FORMAT_VERSION = 2;
  private static final byte[] EMPTY_RECORD = {0, FORMAT_VERSION, 0};

  // Each slot has three offsets into the buffer. All are 0 if absent; CONTENT is 0 if null.
  private static final int START = 0;
  private static final int CONTENT = 1;
  private static final int END = 2;
  private static final int OFFSETS_PER_SLOT = 3;

  /** The record, followed by the cells that were set since. */
  private final ByteWriter buffer = new ByteWriter();

  private final ByteWriter output = new ByteWriter();
  private final ByteSlice contentSlice = new ByteSlice();
  private final TextFields fieldBuffer = new TextFields();
  private final BitSet tombstoneSlots = new BitSet();
  private SlotIndex index = new SlotIndex(List.of());
  private int[] offsets = new int[0];
  private long version;
  private long attempt;
  private long failedAttempt;
  private long writeAttempt;
  private boolean hasRetiredCells;
  private List<KeptValues> keptValues = List.of();

  private Cells() {}

  /**
   * Indexes {@code record}, which is null for a row that does not exist yet. The result is valid
   * until this thread's next load.
   */
  static Cells load(SlotIndex index, byte @Nullable [] record) {
    byte[] bytes = record == null ? EMPTY_RECORD : record;
    return INSTANCE.get().indexRecord(index, bytes, 0, bytes.length);
  }

  static Cells load(SlotIndex index, ByteSlice record) {
    return INSTANCE
        .get()
        .indexRecord(index, record.getArray(), record.getOffset(), record.getLength());
  }

  private Cells indexRecord(SlotIndex newIndex, byte[] array, int offset, int length) {
    int offsetCount = newIndex.getSlotCount() * OFFSETS_PER_SLOT;
    if (!index.equals(newIndex)) {
      index = newIndex;
      offsets = offsets.length < offsetCount ? new int[offsetCount] : offsets;
    }
    Arrays.fill(offsets, 0, offsetCount, 0);
    hasRetiredCells = false;
    failedAttempt = 0;
    writeAttempt = 0;
    tombstoneSlots.clear();
    buffer.clear();
    buffer.writeRaw(array, offset, length);

    ByteReader input = new ByteReader(buffer.getBuffer(), 0, length);
    version = input.readVarLong();
    boolean hasKeptValues = readHasKeptValues(input);
    attempt = input.readVarLong();
    // A decoded row may refer to its input, and this buffer is reused.
    keptValues =
        hasKeptValues ? KeptValues.LIST_CODEC.read(new ByteReader(input.readBytes())) : List.of();
    indexCells(input.getOffset(), length);
    return this;
  }

  /** Reads the header fields that follow the version, and returns the attempt. */
  static long readFormatAndAttempt(ByteReader input) {
    boolean hasKeptValues = readHasKeptValues(input);
    long attempt = input.readVarLong();
    if (hasKeptValues) {
      input.skip(input.readLength());
    }
    return attempt;
  }

  /** Reads the format, and returns whether it is that of a record with {@link KeptValues}. */
  static boolean readHasKeptValues(ByteReader input) {
    int format = input.readByte();
    if (format != FORMAT_VERSION && format != KEPT_VALUES_FORMAT_VERSION) {
      throw new MalformedDataException("unknown record format " + format);
    }
    return format == KEPT_VALUES_FORMAT_VERSION;
  }

  private void indexCells(int firstStart, int recordEnd) {
    byte[] record = buffer.getBuffer();
    for (int start = firstStart; start < recordEnd; ) {
      int header = record[start];
      int lengthPlusOne = start + 1 < recordEnd ? record[start + 1] : -1;
      int content = start + 2;
      // Most cells have two varints of one byte each.
      if ((header | lengthPlusOne) < 0) {
        ByteReader input = new ByteReader(record, start, recordEnd - start);
        header = input.readVarInt();
        lengthPlusOne = input.readVarInt();
        content = input.getOffset();
      }
      int length = Math.max(0, lengthPlusOne - 1);
      if (length > recordEnd - content) {
        throw new MalformedDataException("cell length " + length + " exceeds the record");
      }
      int columnId = header >>> 1;
      int slot = index.findSlot(columnId);
      if (slot >= 0) {
        setOffsets(slot, start, lengthPlusOne > 0 ? content : 0, content + length);
      } else if (columnId == TOMBSTONES_ID) {
        indexTombstones(new ByteReader(record, content, length));
      } else {
        hasRetiredCells = true;
      }
      start = content + length;
    }
  }

  private void indexTombstones(ByteReader columnIds) {
    while (columnIds.hasRemaining()) {
      int columnId = columnIds.readVarInt();
      int slot = index.findSlot(columnId);
      if (columnId == TOMBSTONES_ID) {
        writeAttempt = failedAttempt;
        failedAttempt = columnIds.readVarLong();
      } else if (slot < 0) {
        hasRetiredCells = true;
      } else {
        tombstoneSlots.set(slot);
      }
    }
  }

  /** Returns this thread's buffer for the fields of a split text. */
  TextFields getFieldBuffer() {
    return fieldBuffer;
  }

  long getVersion() {
    return version;
  }

  long getAttempt() {
    return attempt;
  }

  /** Returns the attempt of the last write whose translation failed. */
  long getFailedAttempt() {
    return failedAttempt;
  }

  void setFailedAttempt(long number) {
    failedAttempt = number;
  }

  /** Returns the attempt of the last write, or 0 if that has converted the record. */
  long getWriteAttempt() {
    return writeAttempt;
  }

  void setWriteAttempt(long number) {
    writeAttempt = number;
  }

  /**
   * Runs {@code change}, and keeps each null or absent cell as it is unless that gives it a value.
   */
  <T extends @Nullable Object> T callKeepingNulls(Supplier<T> change) {
    BitSet nullSlots = new BitSet();
    BitSet absentSlots = new BitSet();
    for (int slot = 0; slot < index.getSlotCount(); slot++) {
      nullSlots.set(slot, isPresent(slot) && !hasValue(slot));
      absentSlots.set(slot, !isPresent(slot));
    }
    T result = change.get();
    nullSlots.stream().filter(slot -> !isPresent(slot)).forEach(slot -> setPresent(slot, true));
    absentSlots.stream()
        .filter(slot -> isPresent(slot) && !hasValue(slot))
        .forEach(slot -> setPresent(slot, false));
    return result;
  }

  /** Makes a cell without a value null or absent, and keeps the result of {@link #isWritten}. */
  private void setPresent(int slot, boolean present) {
    boolean written = isWritten(slot);
    boolean hasTombstone = hasTombstone(slot);
    if (present) {
      set(slot, null, !written);
    } else {
      remove(slot);
    }
    setTombstone(slot, hasTombstone || (written && !present));
  }

  List<KeptValues> getKeptValues() {
    return keptValues;
  }

  void setKeptValues(List<KeptValues> values) {
    keptValues = values;
  }

  /** Returns whether the record has cells of no readable shape, which {@link #encode} drops. */
  boolean hasRetiredCells() {
    return hasRetiredCells;
  }

  boolean isPresent(int slot) {
    return getOffset(slot, START) != 0;
  }

  /** Returns whether a client, and not a translation, gave the cell its value or removed it. */
  boolean isWritten(int slot) {
    return isPresent(slot)
        ? (buffer.getBuffer()[getOffset(slot, START)] & 1) == 0
        : tombstoneSlots.get(slot);
  }

  /** Marks an absent cell as removed by a client. */
  void addTombstone(int slot) {
    tombstoneSlots.set(slot);
  }

  void setTombstone(int slot, boolean present) {
    tombstoneSlots.set(slot, present);
  }

  boolean hasTombstone(int slot) {
    return tombstoneSlots.get(slot);
  }

  boolean hasTombstone() {
    return !tombstoneSlots.isEmpty();
  }

  void clearTombstones() {
    tombstoneSlots.clear();
  }

  /** Marks a present cell as written by a client. */
  void clearDerived(int slot) {
    buffer.getBuffer()[getOffset(slot, START)] &= (byte) ~1;
  }

  /** Sets the result of {@link #isWritten}. */
  void setWritten(int slot, boolean written) {
    if (isPresent(slot)) {
      clearDerived(slot);
      buffer.getBuffer()[getOffset(slot, START)] |= (byte) (written ? 0 : 1);
    }
    setTombstone(slot, written && !isPresent(slot));
  }

  /** Returns whether the cell is neither absent nor null. */
  boolean hasValue(int slot) {
    return getOffset(slot, CONTENT) != 0;
  }

  /** Returns the cell's value, or null if it is null or absent. */
  @Nullable Object get(int slot) {
    return hasValue(slot)
        ? CellCodec.read(
            index.getColumn(slot).type(),
            buffer.getBuffer(),
            getOffset(slot, CONTENT),
            getOffset(slot, END))
        : null;
  }

  /** Returns the content of a cell that has a value, in a slice that the next call reuses. */
  ByteSlice getContent(int slot) {
    contentSlice.wrap(
        buffer.getBuffer(),
        getOffset(slot, CONTENT),
        getOffset(slot, END) - getOffset(slot, CONTENT));
    return contentSlice;
  }

  /** Returns whether the cell has {@code content}, which is null for a null or absent cell. */
  boolean hasContent(int slot, @Nullable ByteSlice content) {
    return hasValue(slot)
        ? content != null && getContent(slot).contentEquals(content)
        : content == null;
  }

  /** Adds a present cell to {@code row}, as the column whose UTF-8 name is {@code name}. */
  void copyToRow(int slot, byte[] name, RowEncoder row) {
    if (hasValue(slot) && index.getColumn(slot).type() == ColumnType.TEXT) {
      int content = getOffset(slot, CONTENT);
      row.addText(name, buffer.getBuffer(), content, getOffset(slot, END) - content);
    } else {
      row.addValue(name, get(slot));
    }
  }

  /** Returns an upper bound of the size of all cells. */
  int getBufferSize() {
    return buffer.size();
  }

  int getStoredSize(int slot) {
    return getOffset(slot, END) - getOffset(slot, START);
  }

  void set(int slot, @Nullable Object value, boolean derived) {
    int start = beginCell(slot, derived);
    int contentLength = CellCodec.write(buffer, value);
    setOffsets(slot, start, value == null ? 0 : buffer.size() - contentLength, buffer.size());
  }

  /** As {@link #set} for a derived cell, from its encoded content. */
  void setDerivedContent(int slot, @Nullable ByteSlice content) {
    int start = beginCell(slot, true);
    CellCodec.writeContent(buffer, content);
    setOffsets(
        slot, start, content == null ? 0 : buffer.size() - content.getLength(), buffer.size());
  }

  void remove(int slot) {
    tombstoneSlots.clear(slot);
    setOffsets(slot, 0, 0, 0);
  }

  /** Returns the edited record, in a buffer that this thread's next call reuses. */
  ByteWriter encode(long newVersion, long newAttempt) {
    output.clear();
    output.writeVarLong(newVersion);
    output.writeByte(keptValues.isEmpty() ? FORMAT_VERSION : KEPT_VALUES_FORMAT_VERSION);
    output.writeVarLong(newAttempt);
    if (!keptValues.isEmpty()) {
      ByteWriter encoded = new ByteWriter();
      KeptValues.LIST_CODEC.write(encoded, keptValues);
      output.writeBytes(encoded.toByteArray());
    }
    writeAttempt = newAttempt == 0 ? writeAttempt : 0;
    if (hasTombstone() || writeAttempt != 0) {
      encodeTombstones();
    }
    // Cells that are adjacent in the buffer are copied as one run.
    int runStart = 0;
    int runEnd = 0;
    for (int slot = 0; slot < index.getSlotCount(); slot++) {
      if (getOffset(slot, START) != runEnd) {
        if (runStart < runEnd) {
          output.writeRaw(buffer.getBuffer(), runStart, runEnd - runStart);
        }
        runStart = getOffset(slot, START);
      }
      runEnd = getOffset(slot, END);
    }
    output.writeRaw(buffer.getBuffer(), runStart, runEnd - runStart);
    return output;
  }

  private void encodeTombstones() {
    ByteWriter columnIds = new ByteWriter(8);
    tombstoneSlots.stream().forEach(slot -> columnIds.writeVarLong(index.getColumn(slot).id()));
    boolean hasFailure = failedAttempt != 0 && tombstoneSlots.stream().anyMatch(this::hasValue);
    if (writeAttempt != 0) {
      columnIds.writeVarLong(TOMBSTONES_ID);
      columnIds.writeVarLong(writeAttempt);
    }
    if (hasFailure || writeAttempt != 0) {
      columnIds.writeVarLong(TOMBSTONES_ID);
      columnIds.writeVarLong(hasFailure ? failedAttempt : 0);
    }
    output.writeVarLong(TOMBSTONES_ID);
    CellCodec.writeContent(output, ByteSlice.of(columnIds.toByteArray()));
  }

  /** Appends a cell's header, and returns its offset. */
  private int beginCell(int slot, boolean derived) {
    tombstoneSlots.clear(slot);
    int start = buffer.size();
    buffer.writeVarLong(((long) index.getColumn(slot).id() << 1) | (derived ? 1 : 0));
    return start;
  }

  private int getOffset(int slot, int field) {
    return offsets[slot * OFFSETS_PER_SLOT + field];
  }

  private void setOffsets(int slot, int start, int content, int end) {
    offsets[slot * OFFSETS_PER_SLOT + START] = start;
    offsets[slot * OFFSETS_PER_SLOT + CONTENT] = content;
    offsets[slot * OFFSETS_PER_SLOT + END] = end;
  }
}
