package io.twoshape.server.affinity;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.server.Posix;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.disk.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The division of one machine's cores, which each of its processes computes alike.
 *
 * <p>On a nearly saturated machine, Linux queues a waking thread behind another although cores are
 * idle. Pinning avoids that, and lowers request latency during a migration by a quarter or more. It
 * is off by default, because two clusters or containers on one machine would choose the same cores.
 * Turn it on where the cluster has its cores to itself. See journal/background-pacing.md.
 *
 * @param loopCores the core of each store node's event loop, by node
 * @param sharedCores for the nodes' other threads
 * @param backgroundCores the shared cores that rewrites, verification and site copies may use
 * @param clientCores left to the clients of a local cluster
 */
public record CoreLayout(
    Map<NodeInfo, Integer> loopCores,
    List<Integer> sharedCores,
    List<Integer> backgroundCores,
    List<Integer> clientCores) {
  private static final Logger LOG = LoggerFactory.getLogger(CoreLayout.class);
  private static final float CLIENT_FRACTION = 1 / 3f;
  private static final int CORES_PER_BACKGROUND_CORE = 5;
  private static final int BACKGROUND_CORE_COUNT_MIN = 3;

  /**
   * Returns the layout of this machine, which is {@code host}, or empty if no thread is to be
   * pinned.
   */
  public static Optional<CoreLayout> findLayout(ClusterConfig config, String host) {
    if (!config.settings().pinThreads()) {
      return Optional.empty();
    }
    List<Integer> cores = Posix.listAllowedCores();
    List<NodeInfo> storeNodes =
        config.selectNodes(NodeInfo.Role.STORE).stream()
            .filter(node -> node.host().equals(host))
            .map(NodeEntry::toNodeInfo)
            .toList();
    Optional<CoreLayout> layout = divideCores(cores, storeNodes, config.local());
    if (layout.isEmpty()) {
      LOG.warn(
          "pin_threads is ignored: {} assignable cores are too few for {} store nodes",
          cores.size(),
          storeNodes.size());
    }
    return layout;
  }

  /** Returns empty if {@code allowedCores} are too few. */
  static Optional<CoreLayout> divideCores(
      List<Integer> allowedCores, List<NodeInfo> storeNodes, boolean hasClients) {
    // Device interrupts often go to the first or the last core, so both are shared ones.
    List<Integer> cores = new ArrayList<>(allowedCores);
    Collections.rotate(cores, -1);
    int loopEnd = storeNodes.size();
    int clientEnd = loopEnd + (hasClients ? Math.round(cores.size() * CLIENT_FRACTION) : 0);
    int backgroundEnd =
        clientEnd + Math.max(BACKGROUND_CORE_COUNT_MIN, cores.size() / CORES_PER_BACKGROUND_CORE);
    if (backgroundEnd > cores.size()) {
      return Optional.empty();
    }
    Map<NodeInfo, Integer> loopCores = new LinkedHashMap<>();
    storeNodes.forEach(node -> loopCores.put(node, cores.get(loopCores.size())));
    return Optional.of(
        new CoreLayout(
            loopCores,
            cores.subList(clientEnd, cores.size()),
            cores.subList(clientEnd, backgroundEnd),
            cores.subList(loopEnd, clientEnd)));
  }

  /**
   * Pins the existing threads of this process, which runs {@code node}. A later one inherits its
   * creator's cores.
   */
  public void pinNodeThreads(NodeInfo node) {
    for (Path thread : FileTrees.listChildren(Path.of("/proc/self/task"))) {
      try {
        ThreadRole role = ThreadRole.classifyThread(Files.readString(thread.resolve("comm")));
        Posix.setAllowedCores(
            Integer.parseInt(thread.getFileName().toString()), selectCores(node, role));
      } catch (IOException _) {
        // The thread has ended.
      }
    }
    LOG.info(
        "pinned the threads; the event loop runs on cores {}",
        selectCores(node, ThreadRole.EVENT_LOOP));
  }

  Set<Integer> selectCores(NodeInfo node, ThreadRole role) {
    List<Integer> ownCores =
        loopCores.containsKey(node) ? List.of(loopCores.get(node)) : sharedCores;
    // I/O threads are busy only at the primary site, and then the other site's loops are not.
    List<Integer> otherSiteCores =
        loopCores.entrySet().stream()
            .filter(entry -> entry.getKey().site() != node.site())
            .map(Map.Entry::getValue)
            .toList();
    Stream<List<Integer>> groups =
        switch (role) {
          case EVENT_LOOP -> Stream.of(ownCores);
          case CLIENT_IO -> Stream.of(sharedCores, otherSiteCores);
          case COLLECTOR -> Stream.of(ownCores, sharedCores, otherSiteCores);
          case BACKGROUND -> Stream.of(backgroundCores);
          case OTHER -> Stream.of(sharedCores);
        };
    return groups.flatMap(List::stream).collect(Collectors.toCollection(TreeSet::new));
  }
}
