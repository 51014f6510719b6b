package io.twoshape.benchmarks;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.core.runtime.Disk;
import io.twoshape.raft.CatchUpLimiter;
import io.twoshape.raft.Membership;
import io.twoshape.raft.MultiRaft;
import io.twoshape.raft.RaftGroup;
import io.twoshape.raft.RaftSettings;
import io.twoshape.raft.StateMachine;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;

/**
 * Runs an outage in simulated time: the production Raft and log with default settings, on three
 * nodes with 16 groups and 15,040 writes/s of 476 bytes, ten in each entry. The state machine and
 * the standby are models. It fails if a reader loses an entry, and then times a node's start-up
 * with and without the backlog.
 *
 * <p>In the checkout's root: {@code testing/benchmarks/run Outage link|node MINUTES}.
 */
final class Outage {
  private static final int GROUP_COUNT = 16;
  private static final Membership MEMBERS = new Membership(List.of(1, 2, 3), List.of());
  private static final byte[] COMMAND = new byte[10 * 476];
  private static final Duration COMMAND_INTERVAL = Duration.ofSeconds(1).dividedBy(94);

  /** A store node's rate at a share of one thread. */
  private static final double CATCH_UP_BYTES_PER_SECOND = 40e6;

  private final SimWorld world = new SimWorld(1);
  private final long[] standbyIndexes = new long[GROUP_COUNT];
  private final List<Node> nodes = new ArrayList<>();
  private boolean linkCut;

  void main(String[] arguments) {
    if (arguments.length != 2 || !List.of("link", "node").contains(arguments[0])) {
      throw new IllegalArgumentException("expected the arguments link|node MINUTES");
    }
    Arrays.fill(standbyIndexes, 1);
    MEMBERS.voters().forEach(id -> nodes.add(new Node(world, id, new MemoryDisk())));
    world.runFor(Duration.ofSeconds(90));
    MemoryDisk diskWithoutBacklog = nodes.getFirst().disk.copy();

    runOutage(arguments[0].equals("link"), Duration.ofMinutes(Long.parseLong(arguments[1])));
    MemoryDisk diskWithBacklog = nodes.getFirst().disk.copy();
    System.out.println("after the outage: " + nodes.getFirst().host.getDiskStatus());
    int seconds = 0;
    for (; countCaughtUpGroups() < GROUP_COUNT; seconds++) {
      world.runFor(Duration.ofSeconds(1));
    }
    System.out.println("caught up with no transfer after " + seconds + " s");

    for (int run = 0; run < 8; run++) {
      measureStartUp("no backlog", diskWithoutBacklog.copy());
      measureStartUp("backlog", diskWithBacklog.copy());
    }
  }

  private void runOutage(boolean ofLink, Duration duration) {
    linkCut = ofLink;
    if (!ofLink) {
      nodes.getLast().process.crash();
    }
    world.runFor(ofLink ? duration.dividedBy(2) : duration);
    restartNode(ofLink ? 1 : 3);
    world.runFor(ofLink ? duration.dividedBy(2) : Duration.ZERO);
    linkCut = false;
  }

  private void restartNode(int id) {
    Node node = nodes.get(id - 1);
    node.process.crash();
    nodes.set(id - 1, new Node(world, id, node.disk));
  }

  private long countCaughtUpGroups() {
    return nodes.stream()
        .flatMap(node -> node.replicas.stream())
        .filter(Replica::isCaughtUp)
        .count();
  }

  private void measureStartUp(String label, MemoryDisk disk) {
    int fileCount = disk.files.size();
    // Start-up deletes spare files, which would count as freed heap.
    List<MemoryFile> files = List.copyOf(disk.files.values());
    long startBytes = measureHeapBytes();
    long startNanos = measureCpuNanos();
    Node node = new Node(new SimWorld(2), 1, disk);
    long millis = (measureCpuNanos() - startNanos) / 1_000_000;
    try {
      System.out.printf(
          "start-up with %s: %d files, %d ms of CPU, %.1f MB of heap%n",
          label, fileCount, millis, (measureHeapBytes() - startBytes) / 1e6);
    } finally {
      Reference.reachabilityFence(List.of(node, files));
    }
  }

  private static long measureCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long measureHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private final class Node {
    final MemoryDisk disk;
    final SimProcess process;
    final MultiRaft host;
    final List<Replica> replicas;

    Node(SimWorld world, int id, MemoryDisk disk) {
      this.disk = disk;
      process = world.startNode(id, Site.A);
      host =
          MultiRaft.open(id, RaftSettings.DEFAULTS, process.getLoop(), process.getNetwork(), disk);
      host.getCatchUpLimiter().setSharedRate(() -> CATCH_UP_BYTES_PER_SECOND);
      replicas =
          IntStream.range(0, GROUP_COUNT).mapToObj(groupId -> new Replica(this, groupId)).toList();
      process
          .getLoop()
          .scheduleRepeating(COMMAND_INTERVAL, () -> replicas.forEach(Replica::onTick));
    }
  }

  private final class Replica implements StateMachine {
    private final Node node;
    private final int groupId;
    private final RaftGroup group;
    private final CatchUpLimiter.Quota quota;
    private long appliedIndex;
    private boolean leading;
    private boolean reading;

    Replica(Node node, int groupId) {
      this.node = node;
      this.groupId = groupId;
      quota = node.host.getCatchUpLimiter().createQuota();
      group = node.host.openGroup(groupId, this, MEMBERS);
      group.setTargetMembership(MEMBERS, 1 + groupId % 3);
    }

    boolean isCaughtUp() {
      return leading
          && standbyIndexes[groupId] >= appliedIndex
          && group.getStatus().healthyMembers().size() == 3;
    }

    void onTick() {
      group.getCommittedLog().retainAfter(standbyIndexes[groupId]);
      if (leading) {
        group.propose(COMMAND);
        sendBacklog();
      }
      quota.discardUnusedCredit();
    }

    private void sendBacklog() {
      long index = standbyIndexes[groupId];
      if (group.getCommittedLog().isLost(index + 1)) {
        throw new IllegalStateException("group " + groupId + " needs a site copy");
      }
      if (!linkCut && !reading && index < appliedIndex && quota.tryAcquireBatch()) {
        reading = true;
        group
            .getCommittedLog()
            .readCommands(
                index + 1,
                commands -> {
                  reading = false;
                  quota.addSentBytes((long) commands.size() * COMMAND.length);
                  standbyIndexes[groupId] =
                      Math.max(
                          standbyIndexes[groupId], Math.min(appliedIndex, index + commands.size()));
                });
      }
    }

    @Override
    public void apply(long index, byte[] command) {
      if (!linkCut && standbyIndexes[groupId] == index - 1) {
        standbyIndexes[groupId] = index;
      }
      appliedIndex = index;
      quota.addWrittenBytes(command.length);
    }

    @Override
    public void onLeadershipGained(long term) {
      leading = true;
    }

    @Override
    public void onLeadershipLost() {
      leading = false;
    }

    @Override
    public byte[] loadRaftMetadata() {
      Disk.File file = node.disk.open("state-" + groupId);
      return file.size() == 0 ? null : file.read(0, (int) file.size());
    }

    @Override
    public void checkpoint(byte[] raftMetadata, Runnable onDurable) {
      node.disk.replaceFile("state-" + groupId, raftMetadata);
      node.process.getLoop().schedule(Duration.ofMillis(50), onDurable);
    }

    @Override
    public Snapshot createSnapshot() {
      throw new IllegalStateException("group " + groupId + " needs a snapshot");
    }

    @Override
    public ChunkSink installSnapshot(byte[] raftMetadata, byte[] header) {
      throw new IllegalStateException("group " + groupId + " was offered a snapshot");
    }
  }

  /** Compresses each finished archive file, so that three nodes' 27 GB of zeros fit in the heap. */
  private static final class MemoryDisk implements Disk {
    final Map<String, MemoryFile> files = new TreeMap<>();

    MemoryDisk copy() {
      MemoryDisk copy = new MemoryDisk();
      files.forEach((name, file) -> copy.files.put(name, file.copy()));
      return copy;
    }

    @Override
    public List<String> listFiles() {
      return List.copyOf(files.keySet());
    }

    @Override
    public boolean exists(String name) {
      return files.containsKey(name);
    }

    @Override
    public File open(String name) {
      return files.computeIfAbsent(name, _ -> new MemoryFile());
    }

    @Override
    public void rename(String from, String to) {
      files.put(to, files.remove(from));
      if (to.startsWith("raft-archive")) {
        files.get(to).compressContent();
      }
    }

    @Override
    public void delete(String name) {
      files.remove(name);
    }

    @Override
    public void syncDirectory() {}
  }

  private static final class MemoryFile implements Disk.File {
    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();
    private static final int PAGE_BYTES = 64 << 10;

    private final List<byte[]> compressedPages = new ArrayList<>();
    private byte[] content = new byte[0];
    private int size;

    MemoryFile copy() {
      MemoryFile copy = new MemoryFile();
      copy.compressedPages.addAll(compressedPages);
      copy.content = content.clone();
      copy.size = size;
      return copy;
    }

    void compressContent() {
      for (int offset = 0; offset < size; offset += PAGE_BYTES) {
        compressedPages.add(
            LZ4.fastCompressor().compress(content, offset, Math.min(PAGE_BYTES, size - offset)));
      }
      content = new byte[0];
    }

    @Override
    public int read(long position, byte[] target, int length) {
      int start = (int) Math.min(position, size);
      int end = Math.min(size, start + length);
      for (int offset = start; offset < end; ) {
        byte[] page =
            compressedPages.isEmpty()
                ? content
                : LZ4.safeDecompressor()
                    .decompress(compressedPages.get(offset / PAGE_BYTES), PAGE_BYTES);
        int pageOffset = compressedPages.isEmpty() ? offset : offset % PAGE_BYTES;
        int byteCount = Math.min(end - offset, page.length - pageOffset);
        System.arraycopy(page, pageOffset, target, offset - start, byteCount);
        offset += byteCount;
      }
      return end - start;
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) {
      size = Math.max(size, (int) position + length);
      if (content.length < size) {
        // A segment or archive file is allocated once.
        content = Arrays.copyOf(content, size < PAGE_BYTES ? size : Math.max(size, 17 << 20));
      }
      System.arraycopy(source, offset, content, (int) position, length);
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public void truncate(long newSize) {
      size = (int) Math.min(size, newSize);
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }
}
