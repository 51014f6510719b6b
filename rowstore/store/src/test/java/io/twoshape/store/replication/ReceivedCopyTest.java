package io.twoshape.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.core.runtime.ChunkSource;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.lsm.LsmSettings;
import io.twoshape.lsm.LsmStores;
import io.twoshape.raft.FileTransfer;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.store.state.Catalog;
import io.twoshape.store.state.ShardChange;
import io.twoshape.store.state.ShardImage;
import io.twoshape.store.state.ShardState;
import io.twoshape.store.storage.CopyCompression;
import io.twoshape.store.storage.CopyCursor;
import io.twoshape.store.storage.CopyKind;
import io.twoshape.store.storage.ShardStorage;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Offers relayed site copies to a standby's follower. */
final class ReceivedCopyTest {
  private final SimWorld world = new SimWorld(1);
  private final ShardState state =
      new ShardState(ShardImage.EMPTY, createStorage(1), new Catalog.Cache());
  private final ReceivedCopy received = new ReceivedCopy(state, null);
  private ShardImage image = createImage(1);

  @Test
  void followerWithoutACopyAcceptsOnlyARelayFromTheStart() {
    assertThat(offerRelay(createCursor(1, "a"))).isNull();
    assertThat(offerRelay(CopyCursor.START)).isNotNull();
  }

  @Test
  void refusesARelayThatWouldLeaveOutRows() {
    storeInterruptedCopy("b");

    assertThat(offerRelay(createCursor(1, "c"))).isNull();
    assertThat(offerRelay(createCursor(2, ""))).isNull();
    assertThat(offerRelay(createCursor(1, "b"))).isNotNull();
  }

  @Test
  void answersAnEarlierRelayWithItsOwnCursorAndRefusesASecondRelay() {
    storeInterruptedCopy("b");

    byte[] reply = offerRelay(createCursor(1, "a")).reply();

    assertThat(CopyHeader.Reply.CODEC.decode(reply).cursor())
        .isEqualTo(CopyCursor.CODEC.encode(createCursor(1, "b")));
    assertThat(offerRelay(CopyCursor.START)).isNull();
  }

  @Test
  void copyFromBeforeARestoreOfThePrimaryIsNotContinued() {
    storeInterruptedCopy("b");

    image = createImage(2);

    assertThat(offerRelay(createCursor(1, "b"))).isNull();
    assertThat(offerRelay(CopyCursor.START)).isNotNull();
  }

  private ShardImage createImage(long timelineId) {
    var primary = new ShardState(ShardImage.EMPTY, state.getStorage(), new Catalog.Cache());
    primary.applyChange(new ShardChange.BeginTimeline(timelineId));
    return primary.createImage();
  }

  private FileTransfer.Acceptance offerRelay(CopyCursor start) {
    return received.acceptRelay(image, false, new CopyHeader.Relay(0, start, null));
  }

  private void storeInterruptedCopy(String lastKey) {
    ShardStorage sender = createStorage(2);
    sender.getTable(1).write(lastKey, new byte[] {1});
    ChunkSource source =
        sender.getCopies().exportTables(CopyKind.SITE_COPY, () -> 0, () -> CopyCompression.NONE);
    ChunkSink sink = offerRelay(CopyCursor.START).sink();
    copyChunks(source, sink);
    world.runUntil(() -> !received.isReceiving(), Duration.ofSeconds(10));
  }

  /** Writes every chunk, and then aborts {@code sink}. */
  private static void copyChunks(ChunkSource source, ChunkSink sink) {
    source.readNext(
        chunk ->
            chunk.ifPresentOrElse(
                content -> sink.write(content, () -> copyChunks(source, sink)), sink::abort));
  }

  private ShardStorage createStorage(int nodeId) {
    SimDisk disk = world.createDisk();
    EventLoop loop = world.startNode(nodeId, Site.B).getLoop();
    LsmSettings settings = new LsmSettings(1 << 20, 1 << 20, () -> 0, 64, 2048, 64);
    return new ShardStorage(0, new LsmStores(disk, loop, settings), disk, loop);
  }

  private static CopyCursor createCursor(int tableId, String lastKey) {
    return new CopyCursor(tableId, lastKey.getBytes(StandardCharsets.UTF_8));
  }
}
