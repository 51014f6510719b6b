package io.twoshape.postgres.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ForwardingMap;
import io.twoshape.postgres.sql.DatabaseUrl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PoolFileTest {
  @TempDir Path directory;

  @Test
  void slowerRouterDoesNotUndoTheFasterOne() throws IOException {
    PoolFile slow = new PoolFile(getPath());
    PoolFile fast = new PoolFile(getPath());
    PoolTarget atSource = createTarget("source", 1);
    assertThat(fast.mergeTargets(Map.of("shop", atSource.withPause(2)))).hasSize(1);
    assertThat(slow.mergeTargets(Map.of("shop", atSource))).isEmpty();

    assertThat(fast.mergeTargets(Map.of("shop", createTarget("target", 3)))).hasSize(1);
    // A former primary can report the handover's epoch while it is closed.
    assertThat(slow.mergeTargets(Map.of("shop", atSource.withPause(3)))).isEmpty();
    assertThat(getPath()).content().contains("dbname='target'");
  }

  @Test
  void newRouterReplacesTheLineOfAnotherClustersEpoch() throws IOException {
    var _ = new PoolFile(getPath()).mergeTargets(Map.of("shop", createTarget("old", 90)));
    assertThat(new PoolFile(getPath()).mergeTargets(Map.of("shop", createTarget("it's new", 1))))
        .hasSize(1);
    assertThat(getPath()).content().contains("dbname='it''s new'");
  }

  @Test
  void fileOfRelease030OpensButAnOperatorsFileDoesNot() throws IOException {
    Files.writeString(getPath(), "shard0 = host=db port=5432 dbname='shop'\n");
    assertThat(new PoolFile(getPath()).hadPool("shard0")).isTrue();
    Files.writeString(getPath(), "[pgbouncer]\n");
    assertThatThrownBy(() -> new PoolFile(getPath())).hasMessageContaining("did not write");
  }

  @Test
  void writeBetweenAnotherRoutersReadAndItsRenameIsKept() throws IOException {
    PoolFile slow = new PoolFile(getPath());
    PoolFile fast = new PoolFile(getPath());
    AtomicInteger writeCount = new AtomicInteger();
    Map<String, PoolTarget> targets =
        interceptReads(
            Map.of("shard0", createTarget("slow", 1)),
            () -> {
              if (writeCount.get() < 4) {
                int index = writeCount.incrementAndGet();
                var _ = fast.mergeTargets(Map.of("shard" + index, createTarget("fast", 1)));
              }
            });
    assertThat(slow.mergeTargets(targets)).containsOnlyKeys("shard0");
    assertThat(getPath()).content().contains("shard0", "shard1", "shard2", "shard3", "shard4");
    assertThat(directory.toFile().list()).containsExactly("pools.ini");
  }

  @Test
  void everyUserCanReadTheFileUnderAnyUmask() throws IOException {
    PoolFile file = new PoolFile(getPath());
    // A JVM cannot change its umask, so this file has the mode that 077 would give it.
    Files.createFile(
        file.getTemporaryPath(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    var _ = file.mergeTargets(Map.of("shop", createTarget("source", 1)));
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(getPath())))
        .isEqualTo("rw-r--r--");
  }

  /** A router iterates over its targets after each read of the file. */
  private static Map<String, PoolTarget> interceptReads(
      Map<String, PoolTarget> targets, Runnable afterRead) {
    return new ForwardingMap<>() {
      @Override
      protected Map<String, PoolTarget> delegate() {
        afterRead.run();
        return targets;
      }
    };
  }

  private Path getPath() {
    return directory.resolve("pools.ini");
  }

  private static PoolTarget createTarget(String database, long epoch) {
    return PoolTarget.createRouted(
        new PoolLine(new DatabaseUrl.Address("db", 5432), database, Map.of()), epoch);
  }
}
