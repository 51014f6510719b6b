package io.twoshape.raft.transfer;

/** A token bucket that holds one tick's bytes. A larger chunk makes it negative. */
final class ByteAllowance {
  private long bytesPerTick;
  private long availableBytes;

  /** 0 is no limit. */
  void setBytesPerTick(long bytesPerTick) {
    this.bytesPerTick = bytesPerTick;
  }

  boolean isAvailable() {
    return bytesPerTick == 0 || availableBytes > 0;
  }

  void consumeBytes(int byteCount) {
    availableBytes -= bytesPerTick == 0 ? 0 : byteCount;
  }

  void onTick() {
    availableBytes = Math.min(bytesPerTick, availableBytes + bytesPerTick);
  }
}
