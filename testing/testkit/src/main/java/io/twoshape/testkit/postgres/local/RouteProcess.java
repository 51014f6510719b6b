package io.twoshape.testkit.postgres.local;

import com.google.common.collect.ImmutableList;
import io.twoshape.server.ClusterException;
import io.twoshape.server.Deadline;
import io.twoshape.server.disk.UncheckedIo;
import io.twoshape.testkit.database.ManagedProcess;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A PgBouncer or a router. It is thread-safe. */
final class RouteProcess implements ManagedProcess {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  /** Each process gets its own session, and so its own {@link SessionWeight}. */
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private final String name;
  private final ProcessBuilder builder;
  private final Path logFile;
  private final Pattern readyLine;
  private final Consumer<ProcessHandle> onReady;
  private volatile @Nullable Process process;

  /** The process serves requests once its output matches {@code readyLine}. */
  RouteProcess(
      String name,
      ProcessBuilder builder,
      Path logFile,
      String readyLine,
      Consumer<ProcessHandle> onReady) {
    this.onReady = onReady;
    this.name = name;
    this.logFile = logFile;
    this.readyLine = Pattern.compile(readyLine);
    if (Files.isExecutable(SETSID)) {
      builder.command(
          ImmutableList.<String>builder().add(SETSID.toString()).addAll(builder.command()).build());
    }
    this.builder =
        builder
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
  }

  @Override
  public Role getRole() {
    return Role.ROUTE;
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public Path getLogFile() {
    return logFile;
  }

  @Override
  public Optional<ProcessHandle> findProcess() {
    return Optional.ofNullable(process).filter(Process::isAlive).map(Process::toHandle);
  }

  @Override
  public void kill() {
    Optional.ofNullable(process).ifPresent(running -> running.destroyForcibly().onExit().join());
  }

  @Override
  public void start() {
    int logOffset = readLog().length();
    Process started = UncheckedIo.call(builder::start);
    process = started;
    Deadline deadline = Deadline.after(START_TIMEOUT);
    while (!readyLine.matcher(readLog()).find(logOffset)) {
      if (!started.isAlive()) {
        throw new ClusterException("a process has exited: " + readLog().substring(logOffset));
      }
      deadline.sleepOrFail(Duration.ofMillis(50), "a process is not ready; see " + logFile);
    }
    onReady.accept(started.toHandle());
  }

  private String readLog() {
    return Files.exists(logFile)
        ? UncheckedIo.call(() -> Files.readString(logFile, StandardCharsets.ISO_8859_1))
        : "";
  }
}
