package io.twoshape.server;

import io.twoshape.server.disk.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** The system calls that the JDK does not expose. */
public final class Posix {
  public static final boolean LINUX = System.getProperty("os.name").equals("Linux");
  public static final int SIGSTOP = LINUX ? 19 : 17;
  public static final int SIGCONT = LINUX ? 18 : 19;

  public static final int CURRENT_THREAD = 0;
  private static final int CORE_COUNT_MAX = 8192;
  private static final int O_RDONLY = 0;
  private static final long FIOCLEX = 0x5451;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int PAGE_BYTES_MIN = 4096;
  private static final int PRIO_PROCESS = 0;
  private static final int SCHED_BATCH = 3;
  private static final int SCHED_ATTR_BYTES = 48;

  /** By architecture. glibc has a wrapper only from version 2.41 on. */
  private static final Map<String, Long> SCHED_SETATTR_NUMBERS =
      Map.of("amd64", 314L, "aarch64", 274L);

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

  /**
   * Raises the calling thread's nice value, and keeps it from preempting another when it wakes, on
   * Linux. If the kernel refuses, nothing changes. One before 6.12 ignores {@code sliceNanos}.
   */
  public static void setBatchScheduling(int niceIncrement, long sliceNanos) {
    Long callNumber = SCHED_SETATTR_NUMBERS.get(System.getProperty("os.arch"));
    if (!LINUX || callNumber == null) {
      return;
    }
    int nice =
        invokeFunction(
            linkFunction("getpriority", ValueLayout.JAVA_INT, ValueLayout.JAVA_INT),
            PRIO_PROCESS,
            CURRENT_THREAD);
    MemorySegment attributes = Arena.ofAuto().allocate(SCHED_ATTR_BYTES);
    attributes
        .asByteBuffer()
        .order(ByteOrder.nativeOrder())
        .putInt(SCHED_ATTR_BYTES)
        .putInt(SCHED_BATCH)
        .putLong(0) // sched_flags
        .putInt(nice + niceIncrement)
        .putInt(0) // sched_priority
        .putLong(sliceNanos);
    MethodHandle syscall =
        linkFunction(
            "syscall",
            ValueLayout.JAVA_LONG,
            ValueLayout.JAVA_LONG,
            ValueLayout.ADDRESS,
            ValueLayout.JAVA_LONG);
    invokeFunction(syscall, callNumber, CURRENT_THREAD, attributes, 0);
  }

  /**
   * Flushes {@code file} and evicts it from the page cache, on Linux. Returns false if a page
   * stays, because it is mapped or the file system is in memory.
   */
  public static boolean evictFromPageCache(Path file) {
    if (!LINUX) {
      return false;
    }
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(file)) {
      channel.force(false);
      int descriptor =
          invokeFunction(
              linkFunction("open", ValueLayout.ADDRESS, ValueLayout.JAVA_INT),
              arena.allocateFrom(file.toString()),
              O_RDONLY);
      if (descriptor < 0) {
        throw new ClusterException("cannot open " + file);
      }
      invokeFunction(
          linkFunction(
              "posix_fadvise",
              ValueLayout.JAVA_INT,
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_INT),
          descriptor,
          0L,
          0L,
          POSIX_FADV_DONTNEED);
      invokeFunction(linkFunction("close", ValueLayout.JAVA_INT), descriptor);
      return channel.size() == 0
          || hasNoResidentPage(
              channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena), arena);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean hasNoResidentPage(MemorySegment mapping, Arena arena) {
    MemorySegment residency = arena.allocate(Math.ceilDiv(mapping.byteSize(), PAGE_BYTES_MIN));
    MethodHandle mincore =
        linkFunction("mincore", ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS);
    return invokeFunction(mincore, mapping, mapping.byteSize(), residency) == 0
        && BitSet.valueOf(residency.asByteBuffer()).isEmpty();
  }

  /** Makes {@link #replaceProcess} close every descriptor but the standard streams. Needs Linux. */
  public static void closeDescriptorsOnExec() {
    MethodHandle ioctl = linkFunction("ioctl", ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG);
    FileTrees.listChildren(Path.of("/proc/self/fd")).stream()
        .mapToInt(link -> Integer.parseInt(link.getFileName().toString()))
        .filter(descriptor -> descriptor > 2)
        .forEach(descriptor -> invokeFunction(ioctl, descriptor, FIOCLEX));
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
