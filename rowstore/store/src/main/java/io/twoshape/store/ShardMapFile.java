package io.twoshape.store;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.VersionedFile;
import io.twoshape.protocol.ShardMap;
import java.util.Objects;

/**
 * Keeps the newest shard map on disk, so a node restarts correctly while every control node is
 * down.
 */
final class ShardMapFile {
  private static final int FORMAT_VERSION = 2;
  private static final Codec<ShardMap> CODEC = Codecs.derive(ShardMap.class);

  private final VersionedFile<ShardMap> file;
  private final EventLoop loop;
  private ShardMap map;
  private boolean writing;

  ShardMapFile(Disk disk, EventLoop loop, ShardMap initialMap) {
    this.file = new VersionedFile<>(disk, "cluster.map", 1, FORMAT_VERSION, CODEC);
    this.loop = loop;
    this.map = Objects.requireNonNullElse(file.read(), initialMap);
  }

  ShardMap getMap() {
    return map;
  }

  void replaceMap(ShardMap newMap) {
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
