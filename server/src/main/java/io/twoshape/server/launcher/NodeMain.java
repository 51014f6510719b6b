package io.twoshape.server.launcher;

import io.twoshape.server.Posix;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.driver.DriverProvider;
import io.twoshape.server.node.FatalErrors;
import io.twoshape.server.node.Node;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;

/** The entry point of a node process. Its arguments come from {@link NodeCommandLine}. */
public final class NodeMain {
  /** What ends the process, besides a signal. */
  enum Lifetime {
    /** It stays in its terminal's or supervisor's session. */
    FOREGROUND,
    /** It outlives its parent and the terminal. */
    DAEMON,
    /** It exits when its parent does, however the parent ends. */
    CHILD
  }

  private NodeMain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> FatalErrors.haltNode(error));
    Lifetime lifetime = Lifetime.valueOf(arguments[2]);
    FatalErrors.setCorruptionHandler(new NodeRestarter(List.of(arguments))::restartNode);
    if (lifetime == Lifetime.DAEMON && !NodeRestarter.hasRestarted()) {
      Posix.createSession();
    }
    ClusterDirectory directory = ClusterDirectory.open(Path.of(arguments[0]));
    ClusterConfig config = directory.getConfig();
    NativeLibraries.loadLibraries(
        directory.getPath(),
        config.tls(),
        DriverProvider.loadProvider(config)::loadNativeLibraries);
    Node.start(directory, Integer.parseInt(arguments[1]));
    OldGenerationCollector.startIfSerial();
    if (lifetime == Lifetime.CHILD) {
      // The parent holds the other end of this pipe and never writes to it.
      System.in.transferTo(OutputStream.nullOutputStream());
      Runtime.getRuntime().halt(0);
    }
    Thread.currentThread().join();
  }
}
