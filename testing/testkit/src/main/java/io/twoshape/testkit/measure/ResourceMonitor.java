package io.twoshape.testkit.measure;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.server.config.ConfigurationException;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.testkit.database.BenchDatabase;
import io.twoshape.testkit.database.ManagedProcess;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Samples the node processes that run on this machine. Memory and file descriptors come from {@code
 * /proc}, and are 0 without it. It is thread-safe.
 */
public final class ResourceMonitor {
  private static final double SAMPLE_SPACING_FACTOR = 1.005;

  private record NodeProcess(NodeInfo.Role role, ProcessHandle handle) {}

  private final LocalCluster cluster;
  private final List<ManagedProcess> managedProcesses;
  private final HeapMonitor heaps;
  // An exited process keeps its last reading, so that a restart does not lower the total.
  private final Map<NodeProcess, Double> cpuSeconds = new ConcurrentHashMap<>();
  private final Table<ManagedProcess.Role, ProcessHandle, Double> managedCpuSeconds =
      HashBasedTable.create();
  private final Map<Integer, RunLog.NodeResources> resourcesByNode = new TreeMap<>();
  private double nextSampleSeconds;

  public ResourceMonitor(BenchDatabase database, HeapMonitor heaps) {
    cluster = database.getCluster();
    managedProcesses = database.listProcesses();
    this.heaps = heaps;
    sampleNodes(0);
  }

  /** Returns the CPU seconds used so far. */
  public synchronized RunLog.CpuUsage measureCpu() {
    for (ManagedProcess process : managedProcesses) {
      process
          .findProcess()
          .ifPresent(
              handle ->
                  managedCpuSeconds
                      .row(process.getRole())
                      .merge(handle, ProcessTrees.readCpuSeconds(handle), Math::max));
    }
    cpuSeconds.replaceAll(
        (process, previous) -> Math.max(previous, readCpuSeconds(process.handle())));
    return new RunLog.CpuUsage(
        sumCpuSeconds(NodeInfo.Role.STORE) + sumCpuSeconds(ManagedProcess.Role.SERVER),
        sumCpuSeconds(NodeInfo.Role.CONTROL),
        sumCpuSeconds(ManagedProcess.Role.ROUTE),
        readCpuSeconds(ProcessHandle.current()));
  }

  /** Takes a sample. In a long run it skips some calls, which bounds the size of the report. */
  public synchronized void sampleNodes(double elapsedSeconds) {
    if (elapsedSeconds < nextSampleSeconds) {
      return;
    }
    nextSampleSeconds = elapsedSeconds * SAMPLE_SPACING_FACTOR;
    for (NodeEntry node : cluster.getDirectory().getConfig().nodes()) {
      try {
        Optional.ofNullable(node.pid())
            .flatMap(_ -> cluster.findProcess(node.id()))
            .ifPresent(process -> sampleNode(node, process, elapsedSeconds));
      } catch (ConfigurationException _) {
        // The node was removed after the configuration was read.
      }
    }
  }

  public synchronized List<RunLog.NodeResources> getResources() {
    return List.copyOf(resourcesByNode.values());
  }

  private void sampleNode(NodeEntry node, ProcessHandle process, double elapsedSeconds) {
    cpuSeconds.merge(new NodeProcess(node.role(), process), readCpuSeconds(process), Math::max);
    Path processDirectory = Path.of("/proc", Long.toString(process.pid()));
    List<String> status = readLines(processDirectory.resolve("status"));
    RunLog.ResourceSample sample =
        new RunLog.ResourceSample(
            elapsedSeconds,
            parseMib(status, "VmRSS:"),
            parseMib(status, "RssAnon:"),
            heaps.getLiveMib(node.id()),
            listChildren(processDirectory.resolve("fd").toFile()).count(),
            measureBytes(cluster.getDirectory().resolveDataDirectory(node.id()).toFile()) >> 20);
    RunLog.NodeResources previous =
        resourcesByNode.getOrDefault(
            node.id(),
            new RunLog.NodeResources(node.id(), node.role(), node.site(), 0, new ArrayList<>()));
    previous.samples().add(sample);
    long peakRssMib =
        Math.max(previous.peakRssMib(), Math.max(sample.rssMib(), parseMib(status, "VmHWM:")));
    resourcesByNode.put(
        node.id(),
        new RunLog.NodeResources(
            node.id(), node.role(), node.site(), peakRssMib, previous.samples()));
  }

  private double sumCpuSeconds(NodeInfo.Role role) {
    return cpuSeconds.entrySet().stream()
        .filter(entry -> entry.getKey().role() == role)
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  private double sumCpuSeconds(ManagedProcess.Role role) {
    return managedCpuSeconds.row(role).values().stream().mapToDouble(Double::doubleValue).sum();
  }

  private static double readCpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
  }

  static List<String> readLines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException _) {
      // The process has just exited, or this system has no /proc.
      return List.of();
    }
  }

  private static long parseMib(List<String> status, String field) {
    return status.stream()
        .filter(line -> line.startsWith(field))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) >> 10)
        .sum();
  }

  // File reports a vanished file as empty, where Files.walk would throw.
  private static long measureBytes(File file) {
    return file.isDirectory()
        ? listChildren(file).mapToLong(ResourceMonitor::measureBytes).sum()
        : file.length();
  }

  private static Stream<File> listChildren(File directory) {
    return Stream.ofNullable(directory.listFiles()).flatMap(Arrays::stream);
  }
}
