package io.twoshape.raft.transfer;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.raft.transfer.TransferMessage.Chunk;
import io.twoshape.raft.transfer.TransferMessage.Fragment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Splits and joins large chunks, so that both ends see progress on a slow link. */
final class ChunkFragments {
  /** A connection must deliver this much within a transfer's timeout. */
  static final int FRAGMENT_BYTES_MAX = 32 << 10;

  private record Key(long transferId, long sequence) {}

  private static final class PartialChunk {
    final byte[] payload;
    final BitSet missingIndexes = new BitSet();
    int silentTicks;

    PartialChunk(int payloadLength) {
      payload = new byte[payloadLength];
      missingIndexes.set(0, Math.ceilDiv(payloadLength, FRAGMENT_BYTES_MAX));
    }
  }

  private final Map<Key, PartialChunk> partialChunks = new HashMap<>();

  static List<Fragment> splitChunk(Chunk chunk, List<Long> runningIds) {
    byte[] payload = chunk.payload();
    Chunk emptyChunk = chunk.withPayload(new byte[0]);
    List<Fragment> fragments = new ArrayList<>();
    for (int offset = 0; offset < payload.length; offset += FRAGMENT_BYTES_MAX) {
      int length = Math.min(FRAGMENT_BYTES_MAX, payload.length - offset);
      fragments.add(
          new Fragment(
              emptyChunk,
              payload.length,
              offset,
              ByteSlice.of(payload, offset, length),
              runningIds));
    }
    return fragments;
  }

  /** Returns the chunk if {@code fragment} completes it. */
  @Nullable Chunk addFragment(Fragment fragment) {
    Key key = new Key(fragment.transferId(), fragment.chunk().sequence());
    PartialChunk partial =
        partialChunks.computeIfAbsent(key, _ -> new PartialChunk(fragment.payloadLength()));
    ByteSlice bytes = fragment.bytes();
    System.arraycopy(
        bytes.getArray(), bytes.getOffset(), partial.payload, fragment.offset(), bytes.getLength());
    partial.silentTicks = 0;
    partial.missingIndexes.clear(fragment.offset() / FRAGMENT_BYTES_MAX);
    if (!partial.missingIndexes.isEmpty()) {
      return null;
    }
    partialChunks.remove(key);
    return fragment.chunk().withPayload(partial.payload);
  }

  /** Call it on every tick. */
  void expireChunks(int timeoutTicks) {
    partialChunks.values().removeIf(partial -> ++partial.silentTicks >= timeoutTicks);
  }
}
