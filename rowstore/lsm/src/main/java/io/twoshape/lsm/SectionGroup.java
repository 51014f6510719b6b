package io.twoshape.lsm;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sections that hold one key range's column groups, which a transfer moves together.
 *
 * @param hasWholeValue see {@link Fragment.Companion}
 */
record SectionGroup(
    SectionContent main, @Nullable SectionContent columnGroup, boolean hasWholeValue) {
  static final Codec<SectionGroup> CODEC = Codecs.derive(SectionGroup.class);

  boolean isIntact() {
    return main.isIntact() && (columnGroup == null || columnGroup.isIntact());
  }

  int computeUncompressedBytes() {
    return main.extent().uncompressedBytes()
        + (columnGroup == null ? 0 : columnGroup.extent().uncompressedBytes());
  }

  Cursor openCursor() {
    return columnGroup == null
        ? openCursor(main)
        : new JoinCursor(openCursor(main), openCursor(columnGroup));
  }

  private static Cursor openCursor(SectionContent section) {
    return new RunCursor(List.of(section).iterator(), Keys.START);
  }
}
