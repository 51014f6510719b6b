package io.twoshape.simruntime;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimNetworkTest {
  private static final Protocol<Integer> PROTOCOL =
      new Protocol<>(
          9,
          Codec.of((output, value) -> output.writeVarLong(value), ByteReader::readVarInt),
          Peer.Role.NODE,
          Protocol.TrafficClass.INTERACTIVE);

  private final SimWorld world = new SimWorld(1);
  private final SimProcess sender = world.startNode(1, Site.A);
  private final SimProcess receiver = world.startNode(2, Site.B);
  private final List<Integer> received = new ArrayList<>();

  @BeforeEach
  void registerReceiver() {
    receiver.getNetwork().register(PROTOCOL, (peer, message) -> received.add(message));
  }

  @Test
  void deliversInOrderWithoutFaults() {
    sendAndRun(100);
    assertThat(received).hasSize(100).isSorted();
    assertThat(world.getNetwork().getTraffic(9).getByteCount()).isEqualTo(100);
    assertThat(world.getNetwork().getTraffic(9).getConnectionCount()).isEqualTo(1);
  }

  @Test
  void losesDuplicatesAndReordersWithFaults() {
    world.getNetwork().setFaults(new NetworkFaults(0.1, 0.1, 0.1, Duration.ofMillis(50)));
    sendAndRun(100);
    assertThat(new HashSet<>(received)).hasSizeLessThan(100).hasSizeLessThan(received.size());
    assertThat(received).isNotEqualTo(received.stream().sorted().toList());
  }

  @Test
  void oneWayCutAffectsOneDirection() {
    world.getNetwork().cutOneWay(2, 1);
    sendAndRun(1);
    world.getNetwork().cutOneWay(1, 2);
    sendAndRun(1);
    assertThat(received).hasSize(1);
  }

  @Test
  void heldMessageArrivesAfterRelease() {
    MessageFilter filter = world.getNetwork().hold(envelope -> envelope.decodeMessage().equals(0));
    sendAndRun(3);
    filter.release();
    sendAndRun(0);
    assertThat(received).containsExactly(1, 2, 0);
  }

  @Test
  void pausedProcessReceivesOnResume() {
    receiver.pause();
    sendAndRun(3);
    assertThat(received).isEmpty();
    receiver.resume();
    sendAndRun(0);
    assertThat(received).containsExactly(0, 1, 2);
  }

  @Test
  void crashGivesConnectedPeersADisconnectHint() {
    List<Integer> disconnectedIds = new ArrayList<>();
    sender.getNetwork().addDisconnectListener(disconnectedIds::add);
    sendAndRun(1);
    receiver.crash();
    sendAndRun(0);
    assertThat(disconnectedIds).containsExactly(2);
  }

  private void sendAndRun(int messageCount) {
    for (int i = 0; i < messageCount; i++) {
      sender.getNetwork().send(2, PROTOCOL, i);
    }
    world.runFor(Duration.ofSeconds(1));
  }
}
