package io.twoshape.testkit.postgres.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Linux divides busy cores equally among sessions, and each PostgreSQL backend starts its own. So
 * all clients and the link together get the CPU share of one backend, as does a PgBouncer that
 * serves hundreds. See journal/postgres-bench-corrections.md.
 */
final class SessionWeight {
  /** The weight of 87 ordinary sessions. */
  private static final String NICE_VALUE = "-20";

  /** The index of the session id after the command's name; see proc_pid_stat(5). */
  private static final int SESSION_INDEX = 3;

  private SessionWeight() {}

  /**
   * Raises the weight of the session of {@code process}, if the kernel permits that. It changes
   * nothing unless the generator leads its own session: raised PgBouncers would starve it further.
   */
  static void raiseWeight(ProcessHandle process) {
    raiseWeight(Path.of("/proc"), ProcessHandle.current().pid(), process.pid());
  }

  static void raiseWeight(Path procDirectory, long generatorPid, long pid) {
    try {
      // Another session, such as a terminal's, would keep the weight after the run.
      if (leadsSession(procDirectory, generatorPid) && leadsSession(procDirectory, pid)) {
        Files.writeString(
            procDirectory.resolve(pid + "/autogroup"), NICE_VALUE, StandardOpenOption.WRITE);
      }
    } catch (IOException _) {
      // It needs autogroups and CAP_SYS_NICE. The report shows the waits for a core either way.
    }
  }

  private static boolean leadsSession(Path procDirectory, long pid) throws IOException {
    String stat = Files.readString(procDirectory.resolve(pid + "/stat"));
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return Long.parseLong(fields[SESSION_INDEX]) == pid;
  }
}
