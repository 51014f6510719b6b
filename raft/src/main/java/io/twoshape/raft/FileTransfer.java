package io.twoshape.raft;

import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.core.runtime.ChunkSource;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends chunk streams between nodes, in order, checksummed and with a bounded window. */
public interface FileTransfer {
  /** A receiver's sink, and the {@code reply} that tells the sender where to start. */
  record Acceptance(ChunkSink sink, byte[] reply) {}

  /** Decides whether to receive a transfer. */
  interface Acceptor {
    /** Returns null to refuse. A transfer that stalls is aborted. */
    @Nullable Acceptance accept(int senderId, byte[] header);
  }

  /** A running outbound transfer. */
  interface Handle {
    /** Stops the transfer without calling back. */
    void cancel();

    /** Returns whether chunks queue in the network, so that fewer bytes would arrive sooner. */
    boolean isLinkSaturated();
  }

  /** Registers the acceptor of {@code kind}. Kind 0 is Raft's own snapshots. */
  void register(int kind, Acceptor acceptor);

  /**
   * Counts the running inbound transfers of {@code kind}. Each buffers up to 8 MiB, so acceptors
   * limit them.
   */
  int countInbound(int kind);

  /** Limits the rate of all outbound transfers together, except forwarded ones. 0 is no limit. */
  void limitRate(long bytesPerSecond);

  /**
   * Sends and then closes {@code source}.
   *
   * @param onAccepted gets the receiver's reply before the first read, and may cancel the transfer
   * @param onDone gets true once the sink has finished, or false on refusal or timeout
   */
  Handle send(
      int nodeId,
      int kind,
      byte[] header,
      ChunkSource source,
      Consumer<byte[]> onAccepted,
      Consumer<Boolean> onDone);
}
