package io.twoshape.server.launcher;

import com.sun.management.OperatingSystemMXBean;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.server.ClusterIds;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.MemoryBudget;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.config.ProcessorBudget;
import io.twoshape.server.disk.UncheckedIo;
import io.twoshape.server.driver.DriverProvider;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The command line of a node process, and so the one place that chooses its JVM options. */
final class NodeCommandLine {
  private static final String IDENTITY_OPTION = "-Dtwoshape.node=";
  private static final String DIRECTORY_KEY_OPTION = "-Dtwoshape.directory=";

  // A control leader allocates in proportion to the reports that it receives and the statuses that
  // it builds. See journal/control-heap.md.
  private static final long CONTROL_HEAP_BYTES_MIN = 128 << 20;
  private static final long CONTROL_HEAP_BYTES_PER_SHARD = 4 << 20;
  private static final long CONTROL_HEAP_BYTES_PER_NODE = 2 << 20;

  private NodeCommandLine() {}

  static List<String> build(
      ClusterDirectory directory, ClusterConfig config, int nodeId, NodeMain.Lifetime lifetime) {
    NodeEntry node = config.getNode(nodeId);
    MemoryBudget memory = MemoryBudget.divideCap(config.settings());
    List<String> command =
        new ArrayList<>(
            List.of(
                // With glibc's default of 8 arenas per core, freed native memory is rarely reused.
                "/usr/bin/env",
                "MALLOC_ARENA_MAX=4",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                formatIdentity(config, nodeId),
                formatDirectoryKey(directory),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Xmx" + memory.getTotalHeapBytes(),
                "-XX:MaxDirectMemorySize=" + memory.directBytes(),
                "-XX:+ExitOnOutOfMemoryError",
                // By default, the classes that a migration loads trigger a collection.
                "-XX:MetaspaceSize=128m",
                // Only the JIT compilers get a nice value. A starved Java thread would delay every
                // safepoint.
                "-XX:ThreadPriorityPolicy=1",
                "-XX:CompilerThreadPriority=10",
                "-XX:ErrorFile=" + directory.getLogFile(nodeId) + ".crash",
                "-Dio.netty.leakDetection.level=disabled",
                "-Dorg.slf4j.simpleLogger.showThreadName=true",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=info"));
    long colocatedCount = config.countColocatedNodes(node);
    command.addAll(selectRuntimeOptions(config, node, memory));
    if (node.role() == NodeInfo.Role.CONTROL) {
      // G1 grows the heap if pauses take a share of the time, by default as little as 1%. That
      // cannot help, since the young generation's size is capped.
      command.add("-XX:GCTimeRatio=1");
    }
    DriverProvider provider = DriverProvider.loadProvider(config);
    command.addAll(provider.selectJvmOptions(node.role(), colocatedCount));
    Arrays.stream(config.settings().jvmOptions().split(" "))
        .filter(option -> !option.isEmpty())
        .forEach(command::add);
    command.addAll(
        List.of(
            "-cp",
            NodeClassPath.buildClassPath(provider),
            NodeMain.class.getName(),
            directory.getPath().toString(),
            Integer.toString(nodeId),
            lifetime.name()));
    return command;
  }

  /**
   * Distinguishes a node's process from one that reuses its pid, and from the original of a copied
   * directory.
   */
  static boolean matchesNode(
      String commandLine, ClusterDirectory directory, ClusterConfig config, int nodeId) {
    // An upgrade stops processes of 0.1.0, which have no directory key.
    return commandLine.contains(formatIdentity(config, nodeId))
        && (!commandLine.contains(DIRECTORY_KEY_OPTION)
            || commandLine.contains(formatDirectoryKey(directory)));
  }

  /**
   * Searches this machine's processes for the nodes of {@code directory}, also those that have been
   * removed, or were started before an address change.
   */
  static Map<Integer, ProcessHandle> searchProcesses(
      ClusterDirectory directory, ClusterConfig config) {
    Pattern options =
        Pattern.compile(
            Pattern.quote(IDENTITY_OPTION)
                + "(\\d{1,9})@(\\S+) "
                + Pattern.quote(formatDirectoryKey(directory)));
    Map<Integer, ProcessHandle> processes = new TreeMap<>();
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      Matcher matcher = options.matcher(process.info().commandLine().orElse(""));
      if (matcher.find() && ClusterIds.isSameOrSuccessor(config.clusterId(), matcher.group(2))) {
        processes.put(Integer.valueOf(matcher.group(1)), process);
      }
    }
    return processes;
  }

  /** Unlike a path, the key survives a rename and ignores symbolic links. */
  private static String formatDirectoryKey(ClusterDirectory directory) {
    return DIRECTORY_KEY_OPTION
        + UncheckedIo.call(
                () -> Files.readAttributes(directory.getPath(), BasicFileAttributes.class))
            .fileKey();
  }

  static String formatIdentity(ClusterConfig config, int nodeId) {
    return IDENTITY_OPTION + nodeId + "@" + config.clusterId();
  }

  private static List<String> selectRuntimeOptions(
      ClusterConfig config, NodeEntry node, MemoryBudget memory) {
    long colocatedCount = config.countColocatedNodes(node);
    int coreCount = Runtime.getRuntime().availableProcessors();
    if (colocatedCount > 2L * coreCount) {
      // Optimizing compilers and concurrent collectors would take the cores from the nodes.
      return List.of(
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-Xms96m",
          "-Xmn32m",
          // By default a full collection keeps some garbage, which would count as live heap.
          "-XX:MarkSweepDeadRatio=0",
          "-XX:-ShrinkHeapInSteps");
    }
    // ZGC's heap is shared memory, which Linux by default gives no huge pages. See
    // journal/data-path.md.
    long initialHeapBytes = computeInitialHeapBytes(config, node, memory);
    return List.of(
        "-XX:+UseG1GC",
        "-XX:+UseTransparentHugePages",
        "-XX:G1HeapRegionSize=4m",
        "-XX:MaxTenuringThreshold=2",
        // The event loops mostly wait for memory.
        "-XX:+UseCompactObjectHeaders",
        // A pause takes as long with a large young generation, and is rarer.
        "-XX:MaxNewSize=" + initialHeapBytes / 2,
        // It shrinks when the old generation needs the space. At a fixed size it would take the
        // reserve for survivors, and a full collection would follow (journal/node-memory.md).
        "-XX:NewSize=8m",
        // Marking must start before the other half is full: a pause that grows the heap touches new
        // pages, and can outlast the election timeout. See journal/scale.md.
        "-XX:InitiatingHeapOccupancyPercent=30",
        // Unloading takes four fifths of a remark pause, and a node discards no class loader.
        "-XX:-ClassUnloadingWithConcurrentMark",
        "-XX:" + (colocatedCount <= coreCount ? "+" : "-") + "AlwaysPreTouch",
        // Each phase takes new branches, so code that speculates is compiled again under load.
        // A limit of 0 would also disable intrinsics.
        "-XX:PerMethodTrapLimit=2",
        "-XX:PerBytecodeTrapLimit=1",
        "-XX:MaxInlineLevel=8",
        "-XX:FreqInlineSize=150",
        "-XX:InlineSmallCode=1000",
        "-Xms" + initialHeapBytes,
        "-XX:ActiveProcessorCount="
            + ProcessorBudget.computeProcessorCount(coreCount, colocatedCount));
  }

  /** The initial heaps of a machine's nodes take at most a quarter of its memory. */
  static long computeInitialHeapBytes(ClusterConfig config, NodeEntry node, MemoryBudget memory) {
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long bytesMax =
        Math.min(memory.heapBytes(), machineBytes / 4 / config.countColocatedNodes(node));
    long controlBytes =
        CONTROL_HEAP_BYTES_MIN
            + CONTROL_HEAP_BYTES_PER_SHARD * config.shardCount()
            + CONTROL_HEAP_BYTES_PER_NODE * config.nodes().size();
    return node.role() == NodeInfo.Role.STORE ? bytesMax : Math.min(bytesMax, controlBytes);
  }
}
