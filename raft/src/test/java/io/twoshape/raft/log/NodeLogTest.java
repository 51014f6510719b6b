package io.twoshape.raft.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.runtime.BootMemory;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.raft.RaftSettings;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class NodeLogTest {
  private static final RaftSettings SETTINGS = RaftSettings.DEFAULTS.withLogSize(256, 100);

  private SimWorld world = new SimWorld(1);
  private SimDisk disk = world.createDisk();
  private SimProcess process = world.startNode(1, Site.A);

  private NodeLog nodeLog;
  private GroupLog log;

  @Property(tries = 200, seed = "1")
  void powerLossKeepsEverySyncedEntryAndAPrefixOfTheRest(@ForAll long seed) {
    world = new SimWorld(seed);
    disk = world.createDisk();
    restart();
    for (int crashCount = 0; crashCount < 5; crashCount++) {
      disk.failAfterOperations(world.getRandom().nextInt(20));
      while (process.isAlive()) {
        appendEntries(world.getRandom().nextInt(1, 40));
      }
      long durableIndex = log.getDurableIndex();
      long lastIndex = log.getLastIndex();
      disk.losePower();
      restart();

      assertThat(log.getLastIndex()).isBetween(durableIndex, lastIndex);
      assertEntriesAreIntact();
    }
  }

  @Property(tries = 50, seed = "1")
  void entriesSyncedAfterAFailedFsyncSurviveAPowerLoss(@ForAll long seed) {
    world = new SimWorld(seed);
    disk = world.createDisk();
    restart();
    appendEntries(world.getRandom().nextInt(20));
    disk.failNextSync();
    appendEntries(3);
    assertThat(process.isAlive()).isFalse();
    restart();
    appendEntries(3);
    long durableIndex = log.getDurableIndex();

    disk.losePower();
    restart();

    assertThat(log.getLastIndex()).isEqualTo(durableIndex);
    assertEntriesAreIntact();
  }

  @Property(tries = 100, seed = "1")
  void unreadableSectorLeavesAnIntactPrefixAndIsNotReadAgain(@ForAll long seed) {
    world = new SimWorld(seed);
    disk = world.createDisk();
    restart();
    for (int i = 0; i < 3; i++) {
      appendEntries(50);
    }
    int sequence = world.getRandom().nextInt(1, 4);
    String name = Segment.formatFileName(sequence);
    disk.makeUnreadable(name, world.getRandom().nextLong(disk.open(name).size()));

    restart();

    assertThat(log.getLastIndex()).isBetween(50L * (sequence - 1), 50L * sequence - 1);
    disk.listFiles().forEach(remaining -> disk.open(remaining).read(0, 4096));
    appendEntries(5);
    restart();
    assertEntriesAreIntact();
  }

  @Test
  void corruptionOfAnyByteLeavesAnIntactPrefix() {
    restart();
    for (int i = 0; i < 8; i++) {
      appendEntries(4);
    }

    assertThat(collectLastIndexesAfterCorruption(Segment.FILE_PREFIX))
        .containsExactlyElementsOf(LongStream.range(0, 32).boxed().toList());
  }

  @Test
  void incompleteRelocationLosesNoEntry() {
    restart();
    appendEntries(6);
    restart();
    log.relocateEntries();
    world.runFor(Duration.ofMillis(10));
    assertThat(log.findSequenceAfter(0)).isEqualTo(2);

    assertThat(collectLastIndexesAfterCorruption(Segment.formatFileName(2))).containsExactly(6L);
  }

  @Test
  void entryThatIsRelocatedDuringItsFsyncBecomesDurable() {
    restart();
    process.getLoop().holdPool(EventLoop.Pool.LOG);
    appendEntries(1);
    log.relocateEntries();
    world.runFor(Duration.ofMillis(10));

    process.getLoop().releasePool(EventLoop.Pool.LOG);
    world.runFor(Duration.ofMillis(10));

    assertThat(log.getDurableIndex()).isEqualTo(1);
  }

  @Test
  void replaysVotesAndOverwritesAndIgnoresOtherFiles() {
    disk.replaceFile("raft-log-notes.txt", new byte[] {1});
    restart();
    appendEntries(5);
    log.getHardState().storeVote(2, 3);
    log.storeEntry(3, Entry.createNoOp(2));
    world.runFor(Duration.ofMillis(10));

    restart();

    assertThat(log.getLastPosition()).isEqualTo(new LogPosition(2, 3));
    assertThat(log.getHardState().getVotedFor()).isEqualTo(3);
    assertThat(disk.listFiles()).contains("raft-log-notes.txt");
  }

  @Test
  void corruptionAfterStartUpFailsTheRead() {
    restart();
    appendEntries(1);
    restart();
    try (Disk.File file = disk.open(Segment.formatFileName(1))) {
      disk.corrupt(Segment.formatFileName(1), file.size() - 1);
    }

    assertThatThrownBy(this::assertEntriesAreIntact)
        .hasMessageContaining("raft-log-0000000001 is corrupt at offset");
  }

  @Test
  void refusesALaterFormatVersion() {
    ByteWriter output = new ByteWriter();
    new Segment(1, 0, 0).writeHeader(output);
    ByteBuffer header = ByteBuffer.wrap(output.toByteArray()).putInt(4, 99);
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), 0, 20);
    disk.replaceFile(
        Segment.formatFileName(1), header.putInt(20, (int) checksum.getValue()).array());

    assertThatThrownBy(this::restart).hasMessageContaining("unsupported format version 99");
  }

  @Property(tries = 100, seed = "1")
  void erasureContinuesAfterPowerLosses(@ForAll long seed) {
    world = new SimWorld(seed);
    disk = world.createDisk();
    restart();
    for (int i = 0; i < 10; i++) {
      appendEntries(10);
    }
    LogSummary checkpoint = log.getSummary(log.getLastIndex());
    nodeLog.eraseHistory();
    assertThat(log.hasUnsyncedErasure()).isTrue();
    world.runUntil(() -> !log.hasUnsyncedErasure(), Duration.ofSeconds(1));
    List<String> expiredFiles =
        disk.listFiles().stream().filter(name -> name.startsWith(Segment.FILE_PREFIX)).toList();

    for (int crashCount = 0; crashCount < 3; crashCount++) {
      disk.failAfterOperations(world.getRandom().nextInt(12));
      runTruncation(checkpoint);
      disk.cancelFailures();
      process.crash();
      disk.losePower();
      restart();
    }
    runTruncation(checkpoint);

    assertThat(disk.listFiles()).doesNotContainAnyElementsOf(expiredFiles);
  }

  @Test
  void erasureOverwritesFullSegmentsAndReusesThem() {
    restart();
    for (int index = 1; index <= 10; index++) {
      log.storeEntry(index, new Entry(1, "purged value".repeat(30).getBytes(UTF_8), null));
      world.runFor(Duration.ofMillis(10));
    }
    assertThat(disk.listFilesContaining("purged value")).hasSize(10);

    nodeLog.eraseHistory();
    runTruncation(log.getSummary(log.getLastIndex()));

    assertThat(disk.listFilesContaining("purged value")).isEmpty();
    int fileCount = disk.listFiles().size();
    assertThat(fileCount).isGreaterThanOrEqualTo(10);
    for (int i = 0; i < 5; i++) {
      appendEntries(10);
    }
    assertThat(disk.listFiles()).hasSize(fileCount);
    restart();
    assertThat(log.getLastIndex()).isEqualTo(60);
  }

  @Property
  void relocationDoesNotCopyEntriesPastAConcurrentErasure(@ForAll boolean erasureFirst) {
    world = new SimWorld(1);
    disk = world.createDisk();
    restart();
    log.storeEntry(1, new Entry(1, "purged value".getBytes(UTF_8), null));
    world.runFor(Duration.ofMillis(10));
    restart();
    List<Runnable> steps = List.of(nodeLog::eraseHistory, log::relocateEntries);

    (erasureFirst ? steps : steps.reversed()).forEach(Runnable::run);
    world.runFor(Duration.ofMillis(10));

    assertThat(disk.listFilesContaining("purged value")).containsExactly(Segment.formatFileName(1));
  }

  private void runTruncation(LogSummary checkpoint) {
    log.setCheckpoint(checkpoint);
    log.getRetained().setReleasedIndex(checkpoint.position().index());
    process.getLoop().scheduleRepeating(Duration.ofMillis(20), () -> nodeLog.truncateLog(Map.of()));
    world.runFor(Duration.ofSeconds(5));
  }

  /** Restarts once for each byte of the matching files, with that byte corrupted. */
  private Set<Long> collectLastIndexesAfterCorruption(String namePrefix) {
    SimDisk intactDisk = disk;
    Set<Long> lastIndexes = new TreeSet<>();
    for (String name : intactDisk.listFiles()) {
      try (Disk.File file = intactDisk.open(name)) {
        for (int position = 0; name.startsWith(namePrefix) && position < file.size(); position++) {
          disk = intactDisk.copy();
          disk.corrupt(name, position);
          restart();
          assertEntriesAreIntact();
          lastIndexes.add(log.getLastIndex());
        }
      }
    }
    return lastIndexes;
  }

  private void restart() {
    process.crash();
    process = world.startNode(1, Site.A);
    nodeLog = new NodeLog(SETTINGS, process.getLoop(), disk, BootMemory.NONE);
    log = nodeLog.getGroupLog(7);
  }

  private void appendEntries(int entryCount) {
    for (int i = 0; i < entryCount; i++) {
      long index = log.getLastIndex() + 1;
      log.storeEntry(
          index, new Entry(1, ByteBuffer.allocate(Long.BYTES).putLong(index).array(), null));
    }
    world.runFor(Duration.ofMillis(10));
  }

  private void assertEntriesAreIntact() {
    List<Entry> entries = new ArrayList<>();
    log.readEntries(1, Long.MAX_VALUE, entries::addAll);
    world.runFor(Duration.ofMillis(10));
    assertThat(entries.stream().map(entry -> ByteBuffer.wrap(entry.command()).getLong()))
        .containsExactlyElementsOf(LongStream.rangeClosed(1, log.getLastIndex()).boxed().toList());
  }
}
