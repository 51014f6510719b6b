package io.twoshape.server;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/** The system calls that the JDK does not expose. */
public final class Posix {
  private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
  public static final int SIGSTOP = LINUX ? 19 : 17;
  public static final int SIGCONT = LINUX ? 18 : 19;

  public static final int CURRENT_THREAD = 0;
  private static final int CORE_COUNT_MAX = 8192;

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

  /** Returns the cores that the calling thread may run on; none except on Linux. */
  public static List<Integer> listAllowedCores() {
    MemorySegment mask = Arena.ofAuto().allocate(ValueLayout.JAVA_LONG, CORE_COUNT_MAX / Long.SIZE);
    return LINUX && invokeAffinityFunction("sched_getaffinity", CURRENT_THREAD, mask) == 0
        ? BitSet.valueOf(mask.toArray(ValueLayout.JAVA_LONG)).stream().boxed().toList()
        : List.of();
  }

  /** Restricts a thread to {@code cores}, on Linux. If the kernel refuses, nothing changes. */
  public static void setAllowedCores(int threadId, Collection<Integer> cores) {
    BitSet mask = new BitSet();
    cores.forEach(mask::set);
    invokeAffinityFunction(
        "sched_setaffinity",
        threadId,
        Arena.ofAuto().allocateFrom(ValueLayout.JAVA_LONG, mask.toLongArray()));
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

  private static int invokeAffinityFunction(String name, int threadId, MemorySegment mask) {
    MethodHandle function =
        linkFunction(name, ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS);
    return invokeFunction(function, threadId, mask.byteSize(), mask);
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
