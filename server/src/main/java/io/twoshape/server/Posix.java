package io.twoshape.server;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.List;

/** The system calls that the JDK does not expose. */
public final class Posix {
  private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
  public static final int SIGSTOP = LINUX ? 19 : 17;
  public static final int SIGCONT = LINUX ? 18 : 19;

  private static final int SCHED_IDLE = 5;

  private static final MethodHandle KILL =
      linkFunction("kill", ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);

  private Posix() {}

  public static void sendSignal(ProcessHandle process, int signal) {
    if (invokeFunction(KILL, Math.toIntExact(process.pid()), signal) != 0 && process.isAlive()) {
      throw new ClusterException("cannot send signal " + signal + " to process " + process.pid());
    }
  }

  /** Leaves the terminal's session, so that its SIGINT and SIGHUP no longer reach this process. */
  public static void createSession() {
    if (invokeFunction(linkFunction("setsid")) < 0) {
      throw new ClusterException("setsid failed");
    }
  }

  /** On Linux, moves the calling thread to SCHED_IDLE. If the kernel refuses, nothing changes. */
  public static void setIdleSchedulingPolicy() {
    if (LINUX) {
      invokeFunction(
          linkFunction(
              "sched_setscheduler",
              ValueLayout.JAVA_INT,
              ValueLayout.JAVA_INT,
              ValueLayout.ADDRESS),
          0,
          SCHED_IDLE,
          Arena.ofAuto().allocate(ValueLayout.JAVA_INT));
    }
  }

  /** Replaces this process with {@code command}, keeping its pid and standard streams. */
  public static void replaceProcess(List<String> command) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment arguments = arena.allocate(ValueLayout.ADDRESS, command.size() + 1L);
      for (int i = 0; i < command.size(); i++) {
        arguments.setAtIndex(ValueLayout.ADDRESS, i, arena.allocateFrom(command.get(i)));
      }
      int result =
          invokeFunction(
              linkFunction("execv", ValueLayout.ADDRESS, ValueLayout.ADDRESS),
              arena.allocateFrom(command.getFirst()),
              arguments);
      throw new ClusterException("execv of " + command.getFirst() + " returned " + result);
    }
  }

  private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(ValueLayout.JAVA_INT, parameters));
  }

  private static int invokeFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
