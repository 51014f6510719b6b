package io.twoshape.testkit.run;

import io.twoshape.server.ClusterException;
import io.twoshape.server.Deadline;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Ends a run's steps early. The run is still audited, checked and reported. */
public final class RunDeadline {
  private final @Nullable Deadline deadline;
  private final @Nullable Path stopFile;

  /** The deadline is reached {@code timeout} from now, or once {@code stopFile} exists. */
  public RunDeadline(@Nullable Duration timeout, @Nullable Path stopFile) {
    deadline = timeout == null ? null : Deadline.after(timeout);
    this.stopFile = stopFile;
  }

  boolean isReached() {
    return (deadline != null && deadline.hasExpired())
        || (stopFile != null && Files.exists(stopFile));
  }

  void requireNotReached() {
    if (isReached()) {
      throw new ClusterException(
          deadline != null && deadline.hasExpired()
              ? "the --deadline has passed"
              : "the --stop-file " + stopFile + " exists");
    }
  }
}
