package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintStream;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the logged errors that show a bug in the driver, even if its retry then succeeds. */
public final class HiddenFailures {
  private static final Pattern BUG =
      Pattern.compile(
          "NullPointerException|NoSuchElementException|syntax error at|permission denied to terminate|must be a superuser to terminate");

  private static final Queue<String> LINES = new ConcurrentLinkedQueue<>();
  private static boolean isRecording;

  private HiddenFailures() {}

  public static void assertNoneIn(Stream<String> logLines) {
    assertThat(logLines.filter(BUG.asPredicate())).as("errors in the driver's log").isEmpty();
  }

  /** Starts to record this JVM's log, which prints each message with one call. */
  static synchronized void startRecording() {
    if (!isRecording) {
      isRecording = true;
      PrintStream original = System.err;
      System.setErr(
          new PrintStream(original, true) {
            @Override
            public void println(@Nullable String line) {
              if (line != null && BUG.matcher(line).find()) {
                LINES.add(line);
              }
              original.println(line);
            }
          });
    }
  }

  /** Tests run in parallel, so each checks only the messages about its own databases. */
  static void assertNoneRecorded(List<String> databases) {
    assertNoneIn(
        LINES.stream()
            .filter(line -> databases.stream().anyMatch(name -> line.contains("/" + name + ")"))));
  }
}
