package io.twoshape.rpc.transport;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.MalformedDataException;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Converts between messages and frames through buffers that all connections of a thread share.
 *
 * <pre>
 * | payload length: 4 bytes, big-endian | protocol id: 1 byte | payload |
 * </pre>
 */
final class FrameCodec {
  static final int HEADER_BYTES = Integer.BYTES + 1;

  /** A frame whose {@code payload} is valid until the codec's next call in the same direction. */
  record Frame(int protocolId, byte[] payload, int offset, int length) {
    Frame(int protocolId, byte[] payload, int length) {
      this(protocolId, payload, 0, length);
    }

    void writeTo(ByteBuf output) {
      output.writeInt(length).writeByte(protocolId).writeBytes(payload, offset, length);
    }

    Frame copy() {
      return new Frame(protocolId, Arrays.copyOfRange(payload, offset, offset + length), length);
    }

    <M> M decode(Codec<M> codec) {
      ByteReader input = new ByteReader(payload, offset, length);
      M message = codec.read(input);
      if (input.hasRemaining()) {
        throw new MalformedDataException("frame of protocol " + protocolId + " has trailing bytes");
      }
      return message;
    }
  }

  private static final FastThreadLocal<FrameCodec> THREAD_CODEC =
      new FastThreadLocal<>() {
        @Override
        protected FrameCodec initialValue() {
          return new FrameCodec();
        }
      };

  private final ByteWriter outputPayload = new ByteWriter();
  private byte[] inputPayload = new byte[0];

  static FrameCodec getForThread() {
    return THREAD_CODEC.get();
  }

  <M> Frame encode(int protocolId, Codec<M> codec, M message) {
    outputPayload.clear();
    codec.write(outputPayload, message);
    return new Frame(protocolId, outputPayload.getBuffer(), outputPayload.size());
  }

  /**
   * Consumes one frame, or returns null if it is incomplete. The header alone is enough to refuse a
   * long one.
   */
  @Nullable Frame readFrame(ByteBuf input, int payloadBytesMax) {
    if (input.readableBytes() < HEADER_BYTES) {
      return null;
    }
    long declaredLength = input.getUnsignedInt(input.readerIndex());
    if (declaredLength > payloadBytesMax) {
      throw new RefusalException(
          ErrorCode.TOO_LARGE,
          "frame has " + declaredLength + " bytes; the limit is " + payloadBytesMax);
    }
    if (input.readableBytes() < HEADER_BYTES + declaredLength) {
      return null;
    }
    int length = input.readInt();
    int protocolId = input.readUnsignedByte();
    if (inputPayload.length < length) {
      inputPayload = new byte[Math.max(length, 2 * inputPayload.length)];
    }
    input.readBytes(inputPayload, 0, length);
    return new Frame(protocolId, inputPayload, length);
  }
}
