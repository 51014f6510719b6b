package io.twoshape.store.replication;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.Codec;
import net.jpountz.lz4.LZ4CompressorWithLength;
import net.jpountz.lz4.LZ4DecompressorWithLength;
import net.jpountz.lz4.LZ4Factory;

/**
 * Compresses another codec's output, through a buffer that each thread reuses. So a decoded value
 * must hold no {@link ByteSlice}.
 */
record CompressingCodec<T>(Codec<T> codec) implements Codec<T> {
  private static final LZ4CompressorWithLength COMPRESSOR =
      new LZ4CompressorWithLength(LZ4Factory.fastestInstance().fastCompressor());
  private static final LZ4DecompressorWithLength DECOMPRESSOR =
      new LZ4DecompressorWithLength(LZ4Factory.fastestInstance().safeDecompressor());
  private static final ThreadLocal<ByteWriter> BUFFER = ThreadLocal.withInitial(ByteWriter::new);

  @Override
  public void write(ByteWriter output, T value) {
    ByteWriter buffer = BUFFER.get();
    buffer.clear();
    codec.write(buffer, value);
    int plainLength = buffer.size();
    int lengthMax = COMPRESSOR.maxCompressedLength(plainLength);
    int offset = buffer.extend(lengthMax);
    byte[] array = buffer.getBuffer();
    int length = COMPRESSOR.compress(array, 0, plainLength, array, offset, lengthMax);
    output.writeSlice(ByteSlice.of(array, offset, length));
  }

  @Override
  public T read(ByteReader input) {
    ByteSlice compressed = input.readSlice();
    byte[] source = compressed.getArray();
    ByteWriter buffer = BUFFER.get();
    buffer.clear();
    buffer.extend(LZ4DecompressorWithLength.getDecompressedLength(source, compressed.getOffset()));
    int length =
        DECOMPRESSOR.decompress(
            source, compressed.getOffset(), compressed.getLength(), buffer.getBuffer(), 0);
    return codec.decode(ByteSlice.of(buffer.getBuffer(), 0, length));
  }
}
