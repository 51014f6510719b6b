package io.twoshape.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.codec.Checksums;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.runtime.Disk;
import io.twoshape.raft.Membership;
import io.twoshape.simruntime.SimWorld;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchiveFormatTest {
  @Test
  void readsAConfigurationOfFormatVersion1() {
    var configuration =
        new Configuration(
            new Membership(List.of(1, 2, 3), List.of(4)),
            4,
            7,
            List.of(4),
            List.of(),
            LogTimelines.NONE);
    var batch =
        new EntryBatch(new LogPosition(2, 9), List.of(Entry.createChange(2, configuration)));
    byte[] current = Codecs.derive(EntryBatch.class).encode(batch);
    // Version 1 lacks the last two bytes, which are the lengths of swappedVoterIds and timelines.
    byte[] block = Arrays.copyOf(current, current.length - 2);
    byte[] locations =
        Codecs.derive(ArchiveFile.BlockIndex.class)
            .encode(
                new ArchiveFile.BlockIndex(
                    List.of(
                        new ArchiveFile.BlockLocation(
                            10, 0, block.length, Checksums.computeCrc32c(block)))));
    byte[] index = ByteBuffer.allocate(1 + locations.length).put((byte) 1).put(locations).array();
    byte[] content =
        ByteBuffer.allocate(block.length + index.length + 8)
            .put(block)
            .put(index)
            .putInt(index.length)
            .putInt(Checksums.computeCrc32c(index))
            .array();
    var archive =
        new ArchiveFile(0, new LogPosition(2, 9), new LogPosition(2, 10), 1, content.length, 1);
    Disk disk = new SimWorld(1).createDisk();
    try (Disk.File file = disk.open(archive.formatName())) {
      file.write(0, content, 0, content.length);
    }

    assertThat(archive.readBlock(disk, 10)).usingRecursiveComparison().isEqualTo(batch);
  }
}
