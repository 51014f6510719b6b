package io.twoshape.store.lsm;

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
    SectionContent main, @Nullable SectionContent companion, boolean hasWholeValue) {
  static final Codec<SectionGroup> CODEC = Codecs.derive(SectionGroup.class);

  boolean isIntact() {
    return main.isIntact() && (companion == null || companion.isIntact());
  }

  int computeUncompressedBytes() {
    return main.extent().uncompressedBytes()
        + (companion == null ? 0 : companion.extent().uncompressedBytes());
  }

  Cursor openCursor() {
    return companion == null
        ? openCursor(main)
        : new JoinCursor(openCursor(main), openCursor(companion));
  }

  private static Cursor openCursor(SectionContent section) {
    return new RunCursor(List.of(section).iterator(), Keys.START);
  }
}
