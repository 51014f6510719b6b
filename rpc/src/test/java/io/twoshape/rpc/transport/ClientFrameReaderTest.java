package io.twoshape.rpc.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Connections whose frames of 1,000 KB share a budget that one of them fills. */
class ClientFrameReaderTest {
  private static final int PAYLOAD_BYTES = 1_000_000;

  private final InputBudget budget = new InputBudget(PAYLOAD_BYTES);
  private final List<String> admitted = new ArrayList<>();
  private final ClientFrameReader first =
      new ClientFrameReader(budget, () -> admitted.add("first"));
  private final ClientFrameReader second =
      new ClientFrameReader(budget, () -> admitted.add("second"));

  @Test
  void aFrameStaysUnreadUntilAnEarlierOneIsComplete() {
    ByteBuf secondInput = createFrameStart();
    assertThat(first.readFrame(createFrameStart())).isNull();
    assertThat(second.readFrame(secondInput)).isNull();
    assertThat(second.isWaiting()).isTrue();
    assertThat(second.getReadBytesMax()).isEqualTo(ClientFrameReader.SMALL_FRAME_BYTES_MAX);

    ByteBuf rest = Unpooled.buffer().writeZero(PAYLOAD_BYTES - 2).writeByte(9).writeByte(0);
    FrameCodec.Frame frame = first.readFrame(rest);
    assertThat(frame.protocolId()).isEqualTo(1);
    assertThat(frame.payload()).hasSize(PAYLOAD_BYTES).startsWith(7).endsWith(9);
    assertThat(rest.readableBytes()).isEqualTo(1);
    assertThat(admitted).containsExactly("second");
    assertThat(second.readFrame(secondInput.writeZero(PAYLOAD_BYTES - 1))).isNotNull();
    assertThat(budget.isFull()).isFalse();
  }

  @Test
  void aSilentSenderLosesItsReservationOnlyIfOthersWait() {
    first.readFrame(createFrameStart());
    for (int tick = 0; tick < 100; tick++) {
      assertThat(first.checkStalled()).isFalse();
    }
    second.readFrame(createFrameStart());
    assertThat(first.checkStalled()).isTrue();

    first.close();
    assertThat(admitted).containsExactly("second");
  }

  private static ByteBuf createFrameStart() {
    return Unpooled.buffer().writeInt(PAYLOAD_BYTES).writeByte(1).writeByte(7);
  }
}
