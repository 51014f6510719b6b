package io.twoshape.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.BootMemory;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.raft.RaftSettings;
import io.twoshape.simruntime.SimEventLoop;
import io.twoshape.simruntime.SimWorld;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ArchiverTest {
  private static final int SEGMENT_COUNT = 4;

  /** Two of these exceed a block, and four fill a segment. */
  private static final Entry ENTRY = new Entry(1, new byte[129 << 10], null);

  private final SimWorld world = new SimWorld(1);
  private final SimEventLoop loop = world.startNode(1, Site.A).getLoop();
  private final Disk disk = world.createDisk();
  private int pendingSyncCount;

  /** Each round is the time of one fsync, in which the log grows by a segment. */
  @Test
  void segmentCountStaysBoundedOnADiskWithASlowFsync() {
    NodeLog nodeLog =
        new NodeLog(
            RaftSettings.DEFAULTS.withLogSize(512 << 10, SEGMENT_COUNT),
            loop,
            countArchiveSyncs(Disk.class, disk),
            BootMemory.NONE);
    GroupLog log = nodeLog.getGroupLog(0);

    for (int round = 0; round < 100; round++) {
      for (int i = 0; i < 4; i++) {
        log.storeEntry(log.getLastIndex() + 1, ENTRY);
      }
      if (pendingSyncCount > 0 && --pendingSyncCount == 0) {
        loop.releasePool(EventLoop.Pool.STORAGE);
      }
      log.setCheckpoint(log.getSummary(log.getDurableIndex()));
      nodeLog.truncateLog(Map.of());
      world.runFor(Duration.ofMillis(100));

      long neededSegmentCount = (log.getLastIndex() - log.getBaseIndex()) / 4;
      assertThat(neededSegmentCount).isLessThan(30);
    }
    assertThat(log.getRetained().getBaseIndex()).isZero();
  }

  /** Makes the syncs of archive files block further storage work until their rounds have passed. */
  private <T> T countArchiveSyncs(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (method.getName().equals("sync")) {
                pendingSyncCount++;
                loop.holdPool(EventLoop.Pool.STORAGE);
              }
              Object result = method.invoke(target, arguments);
              return result instanceof Disk.File file
                      && arguments[0].toString().startsWith(ArchiveFile.FILE_PREFIX)
                  ? countArchiveSyncs(Disk.File.class, file)
                  : result;
            }));
  }
}
