package io.twoshape.store.storage;

import com.github.luben.zstd.Zstd;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.lsm.SectionBatch;

/** Applies Zstandard to the chunks of one copy. Each result is valid until the next call. */
public final class ChunkCompressor {
  private static final int FAST_LEVEL = -5;
  private static final int COMPACT_LEVEL = 1;

  private byte[] buffer = new byte[0];

  ChunkCompressor() {}

  /** Links the native library, which would otherwise compete with requests just after expand. */
  public static void preloadLibrary() {
    var _ = new ChunkCompressor().compress(ByteSlice.of(new byte[1]), COMPACT_LEVEL);
  }

  CopyChunk createChunk(ByteSlice content, CopyCompression compression) {
    return switch (compression) {
      case NONE -> new CopyChunk.Data(content);
      case FAST -> compress(content, FAST_LEVEL);
      case COMPACT -> compress(content, COMPACT_LEVEL);
    };
  }

  CopyChunk createChunk(SectionBatch batch) {
    ByteSlice newer = batch.newerEntries();
    return new CopyChunk.Sections(
        newer.getLength(),
        newer.getLength() == 0
            ? batch
            : batch.withNewerEntries(compress(newer, COMPACT_LEVEL).frame()));
  }

  SectionBatch decompress(CopyChunk.Sections chunk) {
    SectionBatch batch = chunk.batch();
    return chunk.newerEntriesLength() == 0
        ? batch
        : batch.withNewerEntries(
            decompress(
                new CopyChunk.CompressedData(chunk.newerEntriesLength(), batch.newerEntries())));
  }

  private CopyChunk.CompressedData compress(ByteSlice content, int level) {
    reserveBuffer(Math.toIntExact(Zstd.compressBound(content.getLength())));
    long length =
        Zstd.compressByteArray(
            buffer,
            0,
            buffer.length,
            content.getArray(),
            content.getOffset(),
            content.getLength(),
            level);
    return new CopyChunk.CompressedData(content.getLength(), sliceBuffer(length));
  }

  ByteSlice decompress(CopyChunk.CompressedData data) {
    reserveBuffer(data.contentLength());
    ByteSlice frame = data.frame();
    return sliceBuffer(
        Zstd.decompressByteArray(
            buffer, 0, buffer.length, frame.getArray(), frame.getOffset(), frame.getLength()));
  }

  private void reserveBuffer(int length) {
    if (buffer.length < length) {
      buffer = new byte[length];
    }
  }

  private ByteSlice sliceBuffer(long length) {
    return ByteSlice.of(buffer, 0, Math.toIntExact(length));
  }
}
