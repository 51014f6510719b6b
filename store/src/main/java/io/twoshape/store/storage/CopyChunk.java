package io.twoshape.store.storage;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Tag;
import java.util.List;

/**
 * A piece of a shard's export: the layouts first, and then the chunks of each generation in the
 * layouts' order.
 */
sealed interface CopyChunk {
  Codec<CopyChunk> CODEC = Codecs.derive(CopyChunk.class);

  @Tag(1)
  record Layouts(List<TableLayout> tables) implements CopyChunk {}

  @Tag(2)
  record Data(ByteSlice content) implements CopyChunk {}

  @Tag(3)
  record EndOfGeneration() implements CopyChunk {}

  /** {@link Data} as a Zstandard frame, for the link between the sites. */
  @Tag(4)
  record CompressedData(int contentLength, ByteSlice frame) implements CopyChunk {}
}
