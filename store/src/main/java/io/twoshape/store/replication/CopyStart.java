package io.twoshape.store.replication;

import io.twoshape.core.codec.Tag;
import io.twoshape.store.state.ShardImage;
import io.twoshape.store.storage.CopyCursor;

/** Where a transfer of a site copy starts. */
public sealed interface CopyStart {
  /** Returns the position after which the stream follows the copy. */
  long position();

  /** A new copy of the shard in the state {@code image}. */
  @Tag(1)
  record Initial(ShardImage image) implements CopyStart {
    @Override
    public long position() {
      return image.position();
    }
  }

  /**
   * The rest of an interrupted copy. Its rows may be newer than {@code position}, as those of any
   * copy may: the stream replaces each row that has changed since.
   */
  @Tag(2)
  record Resumed(long position, CopyCursor cursor) implements CopyStart {}
}
