package io.twoshape.rpc.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.MalformedDataException;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import io.twoshape.protocol.ShardMap;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class WireFuzzTest {
  private static final Codec<ClientMessage> CLIENT_CODEC = ClientMessage.PROTOCOL.codec();
  private static final Row ROW =
      Row.builder().set("text", "é").set("count", -1).set("ratio", 0.5).set("empty", null).build();
  private static final List<NodeInfo> NODES =
      List.of(
          new NodeInfo(1, NodeInfo.Role.STORE, Site.A, "127.0.0.1", 1, 0),
          new NodeInfo(2, NodeInfo.Role.STORE, Site.B, "127.0.0.1", 2, 0));
  private static final List<Object> MESSAGES =
      List.of(
          new TransportMessage.Hello(
              new TransportMessage.Claims(
                  "cluster", 1, 99, 2, "node-1", Site.A, Protocol.TrafficClass.BULK, new byte[16]),
              new byte[32]),
          new TransportMessage.Reject(ErrorCode.FORBIDDEN, "reason"),
          new TransportMessage.Heartbeat(),
          new ClientMessage.Request(
              1, 2, 3, "orders", null, 0, new Operation.Get("key"), "caller", 7),
          new ClientMessage.Request(
              1,
              2,
              3,
              "orders",
              "v1",
              8,
              new Operation.Write(
                  new SessionId(4, -5),
                  6,
                  6,
                  List.of(new Mutation(Mutation.Kind.PATCH, "key", ROW, -1))),
              null,
              7),
          new ClientMessage.Reply(
              1,
              Epoch.INITIAL.summarize(),
              2,
              3,
              new Result.Page("v1", 1, List.of(new VersionedRow("key", 4, ROW)), "key")),
          new ClientMessage.ClusterDescription(
              1, ShardMap.createInitial(NODES, 2, 1), Epoch.INITIAL));

  @Property(seed = "1", tries = 100)
  void decodesAStreamUnderAnyFragmentation(@ForAll long seed) {
    assertThat(decodeStream(encodeStream(), new SplittableRandom(seed)))
        .usingRecursiveComparison()
        .withEqualsForType(Row::equals, Row.class)
        .isEqualTo(MESSAGES);
  }

  @Test
  void rejectsCorruptStreamsOnlyWithTheDeclaredExceptions() {
    SplittableRandom random = new SplittableRandom(2);
    int rejectedCount = 0;
    for (int run = 0; run < 30_000; run++) {
      ByteBuf stream = encodeStream();
      for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
        stream.setByte(random.nextInt(stream.writerIndex()), random.nextInt(256));
      }
      try {
        assertThat(decodeStream(stream, random)).hasSizeLessThanOrEqualTo(MESSAGES.size());
      } catch (MalformedDataException | RefusalException expected) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isStrictlyBetween(0, 30_000);
  }

  private static ByteBuf encodeStream() {
    FrameCodec frames = new FrameCodec();
    ByteBuf stream = Unpooled.buffer();
    for (Object message : MESSAGES) {
      if (message instanceof TransportMessage transportMessage) {
        frames
            .encode(TransportMessage.PROTOCOL_ID, TransportMessage.CODEC, transportMessage)
            .writeTo(stream);
      } else {
        frames
            .encode(ClientMessage.PROTOCOL.id(), CLIENT_CODEC, (ClientMessage) message)
            .writeTo(stream);
      }
    }
    return stream;
  }

  private static List<Object> decodeStream(ByteBuf stream, SplittableRandom random) {
    FrameCodec frames = new FrameCodec();
    ByteBuf received = Unpooled.buffer();
    List<Object> messages = new ArrayList<>();
    while (stream.isReadable()) {
      received.writeBytes(stream, Math.min(stream.readableBytes(), random.nextInt(1, 40)));
      FrameCodec.Frame frame;
      while ((frame = frames.readFrame(received, Connection.HANDSHAKE_FRAME_BYTES_MAX)) != null) {
        Codec<?> codec =
            frame.protocolId() == TransportMessage.PROTOCOL_ID
                ? TransportMessage.CODEC
                : CLIENT_CODEC;
        messages.add(frame.decode(codec));
      }
    }
    return messages;
  }
}
