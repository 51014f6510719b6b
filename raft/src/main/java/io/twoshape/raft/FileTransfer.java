package io.twoshape.raft;

import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.core.runtime.ChunkSource;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends chunk streams between nodes, in order, checksummed and with a bounded window. */
public interface FileTransfer {
  /** Decides whether to receive a transfer. */
  interface Acceptor {
    /** Returns the sink, or null to refuse. A transfer that stalls is aborted. */
    @Nullable ChunkSink accept(int senderId, byte[] header);
  }

  /** A running outbound transfer. */
  interface Handle {
    /** Stops the transfer without calling back. */
    void cancel();
  }

  /** Registers the acceptor of {@code kind}. Kind 0 is Raft's own snapshots. */
  void register(int kind, Acceptor acceptor);

  /**
   * Counts the running inbound transfers of {@code kind}. Each buffers up to 8 MiB, so acceptors
   * limit them.
   */
  int countInbound(int kind);

  /**
   * Sends and then closes {@code source}. Calls back later with true once the sink has finished, or
   * false on refusal or timeout.
   */
  Handle send(int nodeId, int kind, byte[] header, ChunkSource source, Consumer<Boolean> onDone);
}
