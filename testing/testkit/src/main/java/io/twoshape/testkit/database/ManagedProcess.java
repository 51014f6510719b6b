package io.twoshape.testkit.database;

import io.twoshape.server.Posix;
import java.nio.file.Path;
import java.util.Optional;

/** A process that the benchmark has started and that is not a node, with its children. */
public interface ManagedProcess {
  /** Where the report counts the CPU time of a process. */
  enum Role {
    SERVER,
    ROUTE
  }

  Role getRole();

  /** Returns a name that is unique in the run. */
  String getName();

  Path getLogFile();

  /** Returns the process unless it has exited. */
  Optional<ProcessHandle> findProcess();

  /** Sends SIGKILL. */
  void kill();

  /** Returns when the process serves requests. */
  void start();

  /** Sends {@code signal} to the process, and then to its children. */
  default void sendSignal(int signal) {
    findProcess()
        .ifPresent(
            process -> {
              Posix.sendSignal(process, signal);
              process.children().forEach(child -> Posix.sendSignal(child, signal));
            });
  }
}
