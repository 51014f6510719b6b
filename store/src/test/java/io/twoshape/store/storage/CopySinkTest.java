package io.twoshape.store.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.Bytes;
import io.twoshape.core.runtime.ChunkSource;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.store.lsm.LsmSettings;
import io.twoshape.store.lsm.LsmStores;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Resumes copies of three tables, in which some rows take several chunks. */
final class CopySinkTest {
  private record RowChange(int tableId, String key, byte @Nullable [] record) {
    void applyTo(ShardStorage storage) {
      storage.getTable(tableId).write(key, record);
    }
  }

  private static final List<Integer> TABLE_IDS = List.of(1, 2, 3);
  private static final int CHUNK_BYTES = 256;
  private static final int FORWARDING_LAG_CHUNKS_MAX = 17;
  private static final long POSITION = 1;

  private final SimWorld world = new SimWorld(1);
  private final SimDisk disk = world.createDisk();
  private final SimProcess process = world.startNode(1, Site.A);
  private final LsmStores stores =
      new LsmStores(
          disk,
          process.getLoop(),
          new LsmSettings(1 << 20, 1 << 20, () -> 0, 64, 2048, CHUNK_BYTES));
  private final ShardStorage primary = openShard(0);
  private final ShardStorage leader = openShard(1);
  private final ShardStorage follower = openShard(2);
  private final CopySink leaderSink = leader.stageCopy(POSITION, 0);
  private final CopySink followerSink = follower.stageCopy(POSITION, 0);

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void resumedCopyAndLaterChangesEqualThePrimary(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    changeRows(random, 200);
    List<RowChange> laterChanges = new ArrayList<>();
    List<byte[]> chunks = readChunks(primary.exportCopy());

    for (int count = 0; count < 6; count++) {
      int leaderCount = random.nextInt(1, Math.min(70, chunks.size()) + 1);
      int followerCount = Math.max(1, leaderCount - random.nextInt(FORWARDING_LAG_CHUNKS_MAX + 1));
      writeChunks(chunks.subList(0, leaderCount), leaderSink);
      writeChunks(chunks.subList(0, followerCount), followerSink);
      laterChanges.addAll(changeRows(random, 10));

      CopyCursor cursor = leaderSink.findResumeCursor();
      assertThat(leaderSink.tryResume(cursor)).isTrue();
      assertThat(followerSink.tryResume(cursor)).isTrue();
      chunks = readChunks(primary.exportRemainder(cursor, () -> CopyCompression.FAST));
    }

    for (CopySink sink : List.of(leaderSink, followerSink)) {
      writeChunks(chunks, sink);
      awaitCallback(sink::finish);
    }
    for (ShardStorage standby : List.of(leader, follower)) {
      assertThat(standby.activateCopy(POSITION)).isTrue();
      laterChanges.forEach(change -> change.applyTo(standby));
      assertThat(readRows(standby)).isEqualTo(readRows(primary));
    }
  }

  @Test
  void refusesACursorThatWouldLeaveOutRows() {
    changeRows(new SplittableRandom(1), 200);
    List<byte[]> chunks = readChunks(primary.exportCopy());
    writeChunks(chunks.subList(0, 5), followerSink);
    writeChunks(chunks.subList(0, 60), leaderSink);

    assertThat(followerSink.tryResume(leaderSink.findResumeCursor())).isFalse();
    assertThat(followerSink.tryResume(new CopyCursor(List.of(3), TableLayout.START))).isFalse();
    assertThat(followerSink.tryResume(new CopyCursor(List.of(1, 2, 4), TableLayout.START)))
        .isFalse();
  }

  @Test
  void refusesToResumeDuringAWrite() {
    changeRows(new SplittableRandom(1), 20);
    List<byte[]> chunks = readChunks(primary.exportCopy());
    writeChunks(chunks.subList(0, 2), leaderSink);

    leaderSink.write(chunks.get(2), () -> {});

    assertThat(leaderSink.tryResume(leaderSink.findResumeCursor())).isFalse();
  }

  private ShardStorage openShard(int shard) {
    ShardStorage storage = new ShardStorage(shard, stores, disk, process.getLoop());
    TABLE_IDS.forEach(storage::getTable);
    return storage;
  }

  private List<RowChange> changeRows(SplittableRandom random, int changeCount) {
    List<RowChange> changes = new ArrayList<>();
    for (int index = 0; index < changeCount; index++) {
      byte[] record = new byte[random.nextInt(1, random.nextInt(4) == 0 ? 3 * CHUNK_BYTES : 80)];
      random.nextBytes(record);
      changes.add(
          new RowChange(
              TABLE_IDS.get(random.nextInt(TABLE_IDS.size())),
              "key" + random.nextInt(80),
              random.nextInt(4) == 0 ? null : record));
      changes.getLast().applyTo(primary);
    }
    return changes;
  }

  private List<byte[]> readChunks(ChunkSource source) {
    List<byte[]> chunks = new ArrayList<>();
    for (Optional<byte[]> chunk = awaitResult(source::readNext);
        chunk.isPresent();
        chunk = awaitResult(source::readNext)) {
      chunks.add(chunk.get());
    }
    source.close();
    return chunks;
  }

  private void writeChunks(List<byte[]> chunks, CopySink sink) {
    chunks.forEach(chunk -> awaitCallback(onWritten -> sink.write(chunk, onWritten)));
  }

  private static Map<String, Bytes> readRows(ShardStorage storage) {
    Map<String, Bytes> rows = new TreeMap<>();
    for (int tableId : TABLE_IDS) {
      try (TableView view = storage.getTable(tableId).openView()) {
        assertThat(
                view.scan(
                    TableLayout.START,
                    (key, record) ->
                        rows.put(tableId + key.decodeUtf8(), Bytes.copyOf(record.toByteArray()))
                            == null))
            .as("no key repeats")
            .isTrue();
      }
    }
    return rows;
  }

  private void awaitCallback(Consumer<Runnable> operation) {
    this.<Boolean>awaitResult(onDone -> operation.accept(() -> onDone.accept(true)));
  }

  private <T> T awaitResult(Consumer<Consumer<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    operation.accept(result::complete);
    world.runUntil(result::isDone, Duration.ofSeconds(10));
    return result.join();
  }
}
