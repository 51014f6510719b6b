package io.twoshape.postgres;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestWatcher;

/** Saves the end of each server's log after a failed test, for run-tests to print. */
public final class ServerLogReporter implements TestWatcher {
  private static final Path OUTPUT_DIRECTORY = Path.of("target/server-logs");

  /** The servers that this thread has used since its last test. */
  private static final ThreadLocal<Set<TestServer>> SERVERS =
      ThreadLocal.withInitial(LinkedHashSet::new);

  static {
    // Awaitility would blame another test's uncaught exception on whichever test is waiting.
    Awaitility.doNotCatchUncaughtExceptionsByDefault();
  }

  static void addServer(TestServer server) {
    SERVERS.get().add(server);
  }

  @Override
  public void testSuccessful(ExtensionContext context) {
    SERVERS.remove();
  }

  @Override
  public void testFailed(ExtensionContext context, Throwable cause) {
    String name =
        context.getRequiredTestClass().getSimpleName()
            + "."
            + context.getRequiredTestMethod().getName();
    try {
      Files.writeString(
          Files.createDirectories(OUTPUT_DIRECTORY).resolve(name + ".log"),
          SERVERS.get().stream()
              .map(server -> "Server on port " + server.port + ":\n" + server.readLogTail())
              .collect(Collectors.joining()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    SERVERS.remove();
  }
}
