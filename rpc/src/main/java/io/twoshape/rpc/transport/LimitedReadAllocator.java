package io.twoshape.rpc.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.IntSupplier;

/** Sizes a channel's reads as {@code delegate} does, up to a limit that can change. */
record LimitedReadAllocator(RecvByteBufAllocator delegate, IntSupplier readBytesMax)
    implements RecvByteBufAllocator {
  @Override
  public ExtendedHandle newHandle() {
    return new LimitedHandle((ExtendedHandle) delegate.newHandle());
  }

  private final class LimitedHandle extends DelegatingHandle implements ExtendedHandle {
    LimitedHandle(ExtendedHandle handle) {
      super(handle);
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      return allocator.ioBuffer(Math.min(guess(), readBytesMax.getAsInt()));
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
      return ((ExtendedHandle) this.delegate()).continueReading(hasMoreData);
    }
  }
}
