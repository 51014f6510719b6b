package io.twoshape.simruntime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.Disk;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SimDiskTest {
  @Test
  void powerLossKeepsSyncedBytesAndMayLoseOrTearTheRest() {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 200; seed++) {
      SimDisk disk = new SimWorld(seed).createDisk();
      disk.replaceFile("log", "ab".getBytes(UTF_8));
      disk.open("log").write(2, "cd".getBytes(UTF_8), 0, 2);
      disk.losePower();
      outcomes.add(readText(disk, "log"));
    }
    assertThat(outcomes)
        .contains("ab", "abc", "abcd", "ab\0d")
        .allMatch(text -> text.startsWith("ab"));
  }

  @Test
  void powerLossMayLoseASyncedFileOfAnUnsyncedDirectory() {
    Set<List<String>> outcomes = new HashSet<>();
    for (int seed = 0; seed < 20; seed++) {
      SimDisk disk = new SimWorld(seed).createDisk();
      disk.open("log").sync();
      disk.losePower();
      outcomes.add(disk.listFiles());
    }
    assertThat(outcomes).containsExactlyInAnyOrder(List.of(), List.of("log"));
  }

  @Test
  void copyIsUnaffectedByLaterChanges() {
    SimDisk disk = new SimWorld(1).createDisk();
    disk.replaceFile("log", "old".getBytes(UTF_8));
    SimDisk copy = disk.copy();
    disk.corrupt("log", 1);
    assertThat(readText(disk, "log")).isNotEqualTo("old");
    assertThat(readText(copy, "log")).isEqualTo("old");
  }

  @Test
  void failedSyncCrashesTheProcess() {
    SimWorld world = new SimWorld(1);
    SimProcess process = world.startNode(1, Site.A);
    SimDisk disk = world.createDisk();
    disk.failNextSync();
    process.getLoop().execute(() -> disk.replaceFile("log", new byte[1]));
    world.runFor(Duration.ofSeconds(1));
    assertThat(process.isAlive()).isFalse();
    assertThat(disk.listFiles()).doesNotContain("log");
  }

  @Test
  void failedSyncMayLeaveReadableBytesThatNoLaterSyncStores() {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 50; seed++) {
      SimDisk disk = new SimWorld(seed).createDisk();
      disk.replaceFile("log", "a".getBytes(UTF_8));
      Disk.File file = disk.open("log");
      file.write(0, "b".getBytes(UTF_8), 0, 1);
      disk.failNextSync();
      assertThatThrownBy(file::sync).isInstanceOf(InjectedDiskException.class);
      file.sync();
      String cached = readText(disk, "log");
      disk.losePower();
      outcomes.add(cached + readText(disk, "log"));
    }
    assertThat(outcomes).containsExactly("aa", "ba", "bb");
  }

  private static String readText(Disk disk, String name) {
    return new String(disk.open(name).read(0, 100), UTF_8);
  }
}
