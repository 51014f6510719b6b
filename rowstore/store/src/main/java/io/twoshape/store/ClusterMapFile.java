package io.twoshape.store;

import io.twoshape.core.cluster.ClusterMap;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.VersionedFile;
import java.util.Objects;

/**
 * Keeps the newest cluster map on disk, so a node restarts correctly while every control node is
 * down.
 */
final class ClusterMapFile {
  private static final int FORMAT_VERSION = 2;
  private static final Codec<ClusterMap> CODEC = Codecs.derive(ClusterMap.class);

  private final VersionedFile<ClusterMap> file;
  private final EventLoop loop;
  private ClusterMap map;
  private boolean writing;

  ClusterMapFile(Disk disk, EventLoop loop, ClusterMap initialMap) {
    this.file = new VersionedFile<>(disk, "cluster.map", 1, FORMAT_VERSION, CODEC);
    this.loop = loop;
    this.map = Objects.requireNonNullElse(file.read(), initialMap);
  }

  ClusterMap getMap() {
    return map;
  }

  void replaceMap(ClusterMap newMap) {
    map = newMap;
    if (!writing) {
      writing = true;
      loop.offload(
          EventLoop.Pool.STORAGE,
          () -> {
            file.write(newMap);
            return newMap.version();
          },
          writtenVersion -> {
            writing = false;
            if (writtenVersion != map.version()) {
              replaceMap(map);
            }
          });
    }
  }
}
