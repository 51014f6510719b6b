package io.twoshape.store.replication;

import io.twoshape.core.codec.Codecs;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Carries the stream messages of all of a node's shards, as one compressed frame per peer and loop
 * turn.
 */
public final class StreamChannel {
  /** The messages for one peer. */
  public record Frame(List<StreamMessage> messages) {}

  private static final int FRAME_BYTES_MAX = 512 << 10;

  public static final Protocol<Frame> PROTOCOL =
      new Protocol<>(
          5,
          new CompressingCodec<>(Codecs.derive(Frame.class)),
          Peer.Role.NODE,
          Protocol.TrafficClass.REPLICATION);

  private final EventLoop loop;
  private final Network network;
  private final Map<Integer, List<StreamMessage>> outbox = new LinkedHashMap<>();
  private int queuedBytes;

  public StreamChannel(
      EventLoop loop, Network network, BiConsumer<Integer, StreamMessage> receiver) {
    this.loop = loop;
    this.network = network;
    network.register(
        PROTOCOL,
        (sender, frame) ->
            frame.messages.forEach(message -> receiver.accept(sender.id(), message)));
  }

  void send(int nodeId, StreamMessage message) {
    if (outbox.isEmpty()) {
      loop.execute(this::flush);
    }
    outbox.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(message);
    if (message instanceof StreamMessage.Batch batch) {
      for (byte[] change : batch.changes()) {
        queuedBytes += change.length;
      }
      if (queuedBytes >= FRAME_BYTES_MAX) {
        flush();
      }
    }
  }

  private void flush() {
    outbox.forEach((nodeId, messages) -> network.send(nodeId, PROTOCOL, new Frame(messages)));
    outbox.clear();
    queuedBytes = 0;
  }
}
