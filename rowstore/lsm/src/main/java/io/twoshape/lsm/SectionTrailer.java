package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The value of a section's last entry, which has an empty key.
 *
 * @param slots those of the {@link SectionIndex}
 * @param symbols a {@link SymbolTable}, or empty if no value is compressed
 */
record SectionTrailer(ByteSlice slots, ByteSlice symbols) {
  static ByteSlice encode(int[] slots, byte[] symbols) {
    ByteBuffer content = ByteBuffer.allocate(slots.length * Integer.BYTES + symbols.length);
    content.order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().put(slots);
    return ByteSlice.of(content.put(slots.length * Integer.BYTES, symbols).array());
  }

  static SectionTrailer parse(EntryReader entry, int entryCount) {
    ByteSlice value = entry.getStoredValue();
    int slotBytes = SectionIndex.computeSlotCount(entryCount) * Integer.BYTES;
    return new SectionTrailer(
        ByteSlice.of(value.getArray(), value.getOffset(), slotBytes),
        ByteSlice.of(
            value.getArray(), value.getOffset() + slotBytes, value.getLength() - slotBytes));
  }

  int[] decodeSlots() {
    int[] decoded = new int[slots.getLength() / Integer.BYTES];
    ByteBuffer.wrap(slots.getArray(), slots.getOffset(), slots.getLength())
        .order(ByteOrder.LITTLE_ENDIAN)
        .asIntBuffer()
        .get(decoded);
    return decoded;
  }
}
