package io.twoshape.server.launcher;

import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import io.twoshape.server.ClusterException;
import io.twoshape.server.disk.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * Loads the libraries that extract machine code to a file. On first use instead, a {@code noexec}
 * directory would stop every node in the middle of a migration.
 */
final class NativeLibraries {
  private NativeLibraries() {}

  static void loadLibraries(Path clusterDirectory, boolean tls, Consumer<Path> driverLoader) {
    List<Path> candidates =
        List.of(Path.of(System.getProperty("java.io.tmpdir")), clusterDirectory);
    if (candidates.stream().noneMatch(parent -> tryLoadFrom(parent, tls, driverLoader))) {
      throw new ClusterException(
          "cannot load native libraries: each of %s is read-only or mounted noexec. Add -Djava.io.tmpdir=DIRECTORY to the setting jvm_options."
              .formatted(candidates));
    }
  }

  private static boolean tryLoadFrom(Path parent, boolean tls, Consumer<Path> driverLoader) {
    try {
      Path directory = Files.createTempDirectory(parent, "twoshape-native-");
      try {
        Path probe = Files.createFile(directory.resolve("probe"));
        if (!probe.toFile().setExecutable(true) || !Files.isExecutable(probe)) {
          return false;
        }
        System.setProperty("io.netty.native.workdir", directory.toString());
        driverLoader.accept(directory);
        var _ = Epoll.isAvailable();
        // Once the directory is deleted, Netty would fall back to the JDK's TLS provider.
        var _ = tls && OpenSsl.isAvailable();
        return true;
      } finally {
        // A node never exits normally, so the libraries' own clean-up would not run.
        FileTrees.deleteTree(directory);
      }
    } catch (IOException _) {
      return false;
    }
  }
}
