package io.twoshape.lsm;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The content of a {@link SectionBatch}.
 *
 * <pre>
 * sections      = {@link SectionGroup}*
 * newer entries = (key  value  tombstone:boolean)*
 * </pre>
 */
final class BatchFormat {
  private BatchFormat() {}

  static void writeNewerEntry(ByteWriter output, Cursor source) {
    output.writeSlice(source.key);
    output.writeSlice(source.value);
    output.writeBoolean(source.tombstone);
  }

  /** Appends the current entry to a chunk of a {@link SortedStore.Export}, if it is live. */
  static void writeLiveEntry(ByteWriter chunk, Cursor source) {
    if (!source.tombstone) {
      chunk.writeSlice(source.key);
      chunk.writeSlice(source.value);
    }
  }

  static ByteSlice sliceOutput(ByteWriter output) {
    return ByteSlice.of(output.getBuffer(), 0, output.size());
  }

  static List<SectionGroup> readVerifiedGroups(SectionBatch batch) {
    List<SectionGroup> groups = new ArrayList<>();
    for (ByteReader input = batch.sections().createReader(); input.hasRemaining(); ) {
      SectionGroup group = SectionGroup.CODEC.read(input);
      if (!group.isIntact()) {
        throw new IllegalArgumentException(
            "checksum mismatch in section group " + groups.size() + " of a received batch");
      }
      groups.add(group);
    }
    return groups;
  }

  static Cursor openNewerEntries(SectionBatch batch) {
    ByteReader input = batch.newerEntries().createReader();
    return new Cursor() {
      @Override
      boolean advance() {
        if (!input.hasRemaining()) {
          return false;
        }
        input.readSlice(key);
        input.readSlice(value);
        tombstone = input.readBoolean();
        return true;
      }
    };
  }

  /** See {@link SortedStore#decodeSections}. */
  static ByteSlice decodeLiveEntries(SectionBatch batch) {
    Cursor stored =
        new ChainCursor(readVerifiedGroups(batch).stream().map(SectionGroup::openCursor));
    Cursor cursor = new MergeCursor(List.of(openNewerEntries(batch), stored));
    ByteWriter chunk = new ByteWriter(2 * batch.sections().getLength());
    while (cursor.advance()) {
      writeLiveEntry(chunk, cursor);
    }
    return sliceOutput(chunk);
  }
}
