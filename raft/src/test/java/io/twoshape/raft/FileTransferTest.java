package io.twoshape.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.raft.transfer.WindowedFileTransfer;
import io.twoshape.simruntime.Envelope;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simruntime.NetworkFaults;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileTransferTest {
  private static final int KIND = 1;
  private static final byte[] REPLY = {7};

  private final SimWorld world = new SimWorld(1);
  private final SimProcess sender = world.startNode(1, Site.A);
  private final SimProcess receiver = world.startNode(2, Site.B);
  private final FileTransfer outbound = createTransfer(sender);
  private final FileTransfer inbound = createTransfer(receiver);
  private final byte[] content = new byte[2000];
  private final List<byte[]> receivedContents = new ArrayList<>();
  private final List<MemoryChunks.Sink> sinks = new ArrayList<>();
  private final List<byte[]> replies = new ArrayList<>();
  private final List<Boolean> results = new ArrayList<>();

  @Test
  void deliversConcurrentStreamsDespiteLossDuplicationAndReordering() {
    world.getRandom().nextBytes(content);
    world.getNetwork().setFaults(new NetworkFaults(0.1, 0.2, 0.3, Duration.ofMillis(200)));
    acceptTransfers();

    List<MemoryChunks.Source> sources = Stream.generate(this::startTransfer).limit(30).toList();
    world.runFor(Duration.ofMinutes(1));

    assertThat(results).hasSize(30).containsOnly(true);
    assertThat(receivedContents).hasSize(30).containsOnly(content);
    assertThat(replies).hasSize(30).containsOnly(REPLY);
    assertThat(sources).allMatch(source -> source.closeCount == 1);
  }

  @Test
  void refusedTransferReadsNothing() {
    MemoryChunks.Source source = startTransfer();
    world.runFor(Duration.ofMillis(10));

    assertThat(results).containsExactly(false);
    assertThat(source.offset).isZero();
  }

  @Test
  void cutLinkEndsTheTransferOnBothSides() {
    MemoryChunks.Source source = startAcceptedTransfer();

    world.getNetwork().setSiteLinkCut(true);
    world.runFor(Duration.ofSeconds(10));

    assertThat(results).containsExactly(false);
    assertThat(source.closeCount).isEqualTo(1);
    assertThat(sinks.getFirst().aborted).isTrue();
  }

  @Test
  void restartOfTheReceiverFailsTheTransfer() {
    startAcceptedTransfer();

    receiver.crash();
    createTransfer(world.startNode(2, Site.B));
    world.runFor(Duration.ofSeconds(1));

    assertThat(results).containsExactly(false);
  }

  @Test
  void duplicateHeaderAtARestartedReceiverDoesNotStallTheTransfer() {
    List<Envelope> sent = new ArrayList<>();
    world.getNetwork().observe(sent::add);
    MemoryChunks.Source source = startAcceptedTransfer();
    world.runUntil(() -> source.offset > content.length / 2, RaftTestCluster.TIMEOUT);

    receiver.crash();
    SimProcess restarted = world.startNode(2, Site.B);
    createTransfer(restarted)
        .register(
            KIND,
            (_, _) ->
                new FileTransfer.Acceptance(
                    new MemoryChunks.Sink(restarted.getLoop(), (_, _) -> {}), REPLY));
    resend(sent.getFirst().protocol(), sent.getFirst().bytes());
    world.runFor(Duration.ofSeconds(1));

    assertThat(results).containsExactly(false);
  }

  /** Its second reply may name an earlier cursor than the one from which the source started. */
  @Test
  void receiverThatAcceptsAHeaderAgainRefusesTheChunksForItsFirstReply() {
    List<Envelope> sent = new ArrayList<>();
    world.getNetwork().observe(sent::add);
    acceptTransfers();
    startTransfer();
    world.runUntil(() -> !replies.isEmpty(), RaftTestCluster.TIMEOUT);
    receiver.crash();
    SimProcess restarted = world.startNode(2, Site.B);
    MemoryChunks.Sink sink =
        new MemoryChunks.Sink(restarted.getLoop(), (_, onDurable) -> onDurable.run());
    createTransfer(restarted)
        .register(KIND, (_, _) -> new FileTransfer.Acceptance(sink, new byte[0]));
    resend(sent.getFirst().protocol(), sent.getFirst().bytes());
    world.runFor(Duration.ofSeconds(10));
    assertThat(results).containsExactly(false);
    assertThat(sink.aborted).isTrue();
  }

  @Test
  void rateLimitIsSharedByAllTransfers() {
    outbound.limitRate(content.length / 10);
    acceptTransfers();
    startTransfer();
    startTransfer();
    world.runFor(Duration.ofSeconds(18));
    assertThat(results).hasSizeLessThan(2);
    world.runFor(Duration.ofSeconds(4));
    assertThat(results).containsExactly(true, true);
  }

  @Test
  void linkIsSaturatedOnlyWhileItsDelayIsRaised() {
    outbound.limitRate(content.length / 20);
    acceptTransfers();
    MemoryChunks.Source source = new MemoryChunks.Source(sender.getLoop(), content, 20);
    FileTransfer.Handle transfer =
        outbound.send(2, KIND, new byte[0], source, replies::add, results::add);
    world.runFor(Duration.ofSeconds(3));
    assertThat(transfer.isLinkSaturated()).isFalse();

    world.getNetwork().setFaults(new NetworkFaults(0, 0, 1, Duration.ofMillis(200)));
    world.runFor(Duration.ofSeconds(3));
    assertThat(transfer.isLinkSaturated()).isTrue();

    world.getNetwork().setFaults(NetworkFaults.NONE);
    world.runFor(Duration.ofSeconds(3));
    assertThat(transfer.isLinkSaturated()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1 << 20})
  void linkOnWhichOneMessageOutlastsTheTimeoutDeliversEveryTransfer(int headerBytes) {
    byte[] largeContent = new byte[1_500_000];
    world.getRandom().nextBytes(largeContent);
    long startNanos = world.nanoTime();
    MessageFilter queue = world.getNetwork().hold(message -> message.from() == 1);
    acceptTransfers();
    for (int i = 0; i < 2; i++) {
      outbound.send(
          2,
          KIND,
          new byte[headerBytes],
          new MemoryChunks.Source(sender.getLoop(), largeContent, 500_000),
          replies::add,
          results::add);
    }

    // One connection delivers the messages in order, at 50,000 bytes/s.
    while (results.size() < 2 && world.nanoTime() - startNanos < Duration.ofMinutes(3).toNanos()) {
      Envelope next = queue.getHeld().stream().findFirst().orElse(null);
      world.runFor(Duration.ofNanos(next == null ? 1_000_000 : 20_000L * next.bytes().length));
      queue.releaseMatching(message -> message.equals(next));
      world.runFor(Duration.ofMillis(2));
    }

    assertThat(results).containsExactly(true, true);
    assertThat(receivedContents).containsExactly(largeContent, largeContent);
  }

  @Test
  void largeChunksSurviveLossDuplicationAndReordering() {
    byte[] largeContent = new byte[1_000_000];
    world.getRandom().nextBytes(largeContent);
    world.getNetwork().setFaults(new NetworkFaults(0.1, 0.2, 0.3, Duration.ofMillis(200)));
    acceptTransfers();
    for (int chunkBytes : List.of(32_768, 32_769, 65_536, 300_000)) {
      outbound.send(
          2,
          KIND,
          new byte[chunkBytes],
          new MemoryChunks.Source(sender.getLoop(), largeContent, chunkBytes),
          replies::add,
          results::add);
    }
    world.runFor(Duration.ofMinutes(1));

    assertThat(receivedContents).hasSize(4).containsOnly(largeContent);
  }

  private <M> void resend(Protocol<M> protocol, byte[] message) {
    sender.getNetwork().send(2, protocol, protocol.codec().decode(message));
  }

  private static FileTransfer createTransfer(SimProcess process) {
    return new WindowedFileTransfer(process.getLoop(), process.getNetwork(), () -> true);
  }

  private void acceptTransfers() {
    inbound.register(
        KIND,
        (_, _) -> {
          sinks.add(
              new MemoryChunks.Sink(
                  receiver.getLoop(),
                  (received, onDurable) -> {
                    receivedContents.add(received);
                    onDurable.run();
                  }));
          return new FileTransfer.Acceptance(sinks.getLast(), REPLY);
        });
  }

  private MemoryChunks.Source startTransfer() {
    MemoryChunks.Source source = new MemoryChunks.Source(sender.getLoop(), content, 20);
    outbound.send(2, KIND, new byte[0], source, replies::add, results::add);
    return source;
  }

  private MemoryChunks.Source startAcceptedTransfer() {
    acceptTransfers();
    MemoryChunks.Source source = startTransfer();
    world.runUntil(() -> source.offset > 0, RaftTestCluster.TIMEOUT);
    return source;
  }
}
