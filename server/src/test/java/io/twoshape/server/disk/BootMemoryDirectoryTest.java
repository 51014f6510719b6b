package io.twoshape.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.runtime.BootMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class BootMemoryDirectoryTest {
  private static final String CLUSTER_ID = "cluster";
  private static final byte[] VALUE = {1, 2, 3};

  @TempDir Path parent;
  @TempDir Path dataDirectory;
  private BootMemoryDirectory directory;
  private Path file;

  @BeforeEach
  void writeFirstValue() throws IOException {
    directory = new BootMemoryDirectory(parent);
    file = directory.resolveFile(CLUSTER_ID, 1);
    BootMemoryFile memory = (BootMemoryFile) openMemory(1);
    memory.writeValue(new byte[5000]);
    memory.writeValue(VALUE);
    memory.close();
  }

  @Test
  void onlyALaterProcessOfTheSameNodeReadsTheValue() {
    assertThat(readValueOnce(2)).isEmpty();
    assertThat(directory.openMemory("other", 1, dataDirectory).readValue()).isEmpty();
    assertThat(readValueOnce(1)).isEqualTo(VALUE);
    assertThat(readValueOnce(1))
        .as("after a process that was killed in its start")
        .isEqualTo(VALUE);
  }

  @Test
  void valueOfAnotherBootIsIgnored() throws IOException {
    assertThat(new BootMemoryFile(file, "another boot", dataDirectory).readValue()).isEmpty();
  }

  @Test
  void tornOrDamagedContentIsIgnored() throws IOException {
    BootMemoryFile memory = (BootMemoryFile) openMemory(1);
    memory.writeValue(VALUE);
    memory.close();
    byte[] bytes = Files.readAllBytes(file);

    assertThat(BootMemoryFile.decodeContent(bytes)).isPresent();
    for (int index = 0; index < bytes.length; index++) {
      byte[] damaged = bytes.clone();
      damaged[index] ^= (byte) 0x80;
      assertThat(BootMemoryFile.decodeContent(damaged)).isEmpty();
      assertThat(BootMemoryFile.decodeContent(Arrays.copyOf(bytes, index))).isEmpty();
    }
  }

  @Test
  void copyThatReplacesTheFileIsIgnored() throws IOException {
    Path copy = Files.copy(file, parent.resolve("copy"), StandardCopyOption.COPY_ATTRIBUTES);
    Files.move(copy, file, StandardCopyOption.REPLACE_EXISTING);

    assertThat(readValueOnce(1)).isEmpty();
  }

  @Test
  void copyThatOverwritesTheFileIsIgnored() throws Exception {
    byte[] copy = Files.readAllBytes(file);
    Thread.sleep(BootMemoryFile.CHANGE_TIME_ERROR_MILLIS_MAX + 50);
    Files.write(file, copy);

    assertThat(readValueOnce(1)).isEmpty();
  }

  @Test
  void twoConcurrentProcessesOfOneNodeLeaveNoValue() {
    BootMemoryFile original = (BootMemoryFile) openMemory(1);
    original.writeValue(VALUE);

    assertThat(openMemory(1)).isSameAs(BootMemory.NONE);
    original.writeValue(VALUE);
    original.close();
    assertThat(readValueOnce(1)).isEmpty();
  }

  @Test
  void directoryThatOthersCanWriteIsNotUsed() throws IOException {
    Files.setPosixFilePermissions(file.getParent(), PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThat(openMemory(1)).isSameAs(BootMemory.NONE);
  }

  @Test
  void symbolicLinkIsNotFollowed() throws IOException {
    Path target = Files.move(file.getParent(), parent.resolve("target"));
    Files.createSymbolicLink(file.getParent(), target);

    assertThat(openMemory(1)).isSameAs(BootMemory.NONE);
  }

  @Test
  void anyStartDeletesTheRecordsOfDeletedDataDirectories() throws IOException {
    backdateRecord();
    var _ = directory.openMemory("other", 1, parent);
    assertThat(file).exists();

    FileTrees.deleteTree(dataDirectory);
    var _ = directory.openMemory("other", 2, parent);
    assertThat(file).doesNotExist();
  }

  /** The starting node is in a container, and does not see the data directory of node 1. */
  @Test
  void startKeepsARecordThatIsRecentLockedOrOfItsOwnCluster() throws IOException {
    FileTrees.deleteTree(dataDirectory);
    var _ = directory.openMemory("other", 1, parent);
    assertThat(file).as("recent").exists();

    backdateRecord();
    var _ = directory.openMemory(CLUSTER_ID, 2, parent);
    assertThat(file).as("of the same cluster").exists();

    BootMemoryFile running = (BootMemoryFile) openMemory(1);
    backdateRecord();
    var _ = directory.openMemory("other", 2, parent);
    assertThat(file).as("locked").exists();
    running.close();
  }

  private void backdateRecord() throws IOException {
    Files.setLastModifiedTime(
        file,
        FileTime.from(Instant.now().minus(BootMemoryDirectory.ORPHAN_AGE_MIN.multipliedBy(2))));
  }

  private BootMemory openMemory(int nodeId) {
    return directory.openMemory(CLUSTER_ID, nodeId, dataDirectory);
  }

  private byte[] readValueOnce(int nodeId) {
    BootMemoryFile memory = (BootMemoryFile) openMemory(nodeId);
    memory.close();
    return memory.readValue();
  }
}
