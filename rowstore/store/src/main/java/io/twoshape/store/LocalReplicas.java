package io.twoshape.store;

import io.twoshape.core.epoch.Promotions;
import io.twoshape.core.runtime.Disk;
import io.twoshape.raft.FileTransfer;
import io.twoshape.raft.Membership;
import io.twoshape.store.maintenance.MaintenanceMessage;
import io.twoshape.store.maintenance.PatchExchange;
import io.twoshape.store.pacing.CopyRateLimiter;
import io.twoshape.store.replication.CopyHeader;
import io.twoshape.store.replication.LostGroupReporter;
import io.twoshape.store.replication.ReplicationServices;
import io.twoshape.store.replication.SendWindow;
import io.twoshape.store.replication.StreamChannel;
import io.twoshape.store.replication.StreamMessage;
import io.twoshape.store.serving.DeferredCalls;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.storage.ShardStorage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and removes a node's replicas so that they follow the shard map. */
final class LocalReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(LocalReplicas.class);

  /**
   * Bounds the memory of site copies. A relayed copy gets twice the limit, since it has already
   * crossed the link.
   */
  private static final int INBOUND_COPIES_MAX = 8;

  private static final int OUTBOUND_COPIES_MAX = 2;

  private final StoreContext node;
  private final Disk disk;
  private final ReplicationServices replication;
  private final LostGroupReporter lostGroups;
  private final DeferredCalls deferredCalls;
  private final Semaphore freePatchBytes;
  private final SortedMap<Integer, ShardReplica> replicas = new TreeMap<>();

  /** The same replicas, since each request looks one up several times. */
  private @Nullable ShardReplica[] replicasByShard = new ShardReplica[0];

  private final Set<Integer> shardsBeingDestroyed = new HashSet<>();

  LocalReplicas(StoreContext node, Disk disk) {
    this.node = node;
    this.disk = disk;
    this.deferredCalls = new DeferredCalls(node.loop());
    this.freePatchBytes = new Semaphore(node.settings().getPatchBytesMax());
    this.replication =
        new ReplicationServices(
            new StreamChannel(node.loop(), node.network(), this::onStreamMessage),
            new SendWindow.Budget(node.settings().sendWindowBytesMax()),
            new Semaphore(OUTBOUND_COPIES_MAX),
            new CopyRateLimiter(node.loop()::nanoTime, node.governor()),
            node.governor(),
            node.raft().getFileTransfer(),
            node.workOrders(),
            node.raft()::getDiskStatus);
    this.lostGroups = new LostGroupReporter(node.loop(), replication.channel());
    node.loop().scheduleRepeating(LostGroupReporter.CHECK_INTERVAL, this::replaceLostReplicas);
    node.network()
        .register(
            MaintenanceMessage.PROTOCOL,
            (sender, message) -> onMaintenanceMessage(sender.id(), message));
    node.network().register(PatchExchange.PROTOCOL, (_, message) -> onPatch(message));
    node.raft().getFileTransfer().register(CopyHeader.TRANSFER_KIND, this::acceptCopy);
  }

  @Nullable ShardReplica find(int shard) {
    return shard >= 0 && shard < replicasByShard.length ? replicasByShard[shard] : null;
  }

  @Nullable ShardLeader findLeader(int shard) {
    ShardReplica replica = find(shard);
    return replica == null ? null : replica.getLeader();
  }

  Collection<ShardReplica> getAll() {
    return replicas.values();
  }

  List<ShardLeader> listLeaders() {
    List<ShardLeader> leaders = new ArrayList<>();
    for (ShardReplica replica : replicas.values()) {
      if (replica.getLeader() != null) {
        leaders.add(replica.getLeader());
      }
    }
    return leaders;
  }

  void openStored(boolean bootstrap) {
    node.raft().getStoredGroupIds().forEach(shard -> open(shard, bootstrap));
  }

  /**
   * Opens the replicas that the map assigns to this node, and moves every group toward its
   * placement.
   */
  void followShardMap(boolean bootstrap) {
    for (int shard = 0; shard < node.getShardMap().getShardCount(); shard++) {
      List<Integer> placement = getPlacement(shard);
      if (placement.contains(node.self().id())
          && !replicas.containsKey(shard)
          && !shardsBeingDestroyed.contains(shard)) {
        open(shard, bootstrap);
      }
      ShardReplica replica = find(shard);
      if (replica != null) {
        replica.followPlacement();
      }
    }
  }

  /** Deletes each unassigned replica whose group confirms that it is no longer a member. */
  void removeUnassigned() {
    for (ShardReplica replica : replicas.values()) {
      int shard = replica.getContext().index();
      if (!getPlacement(shard).contains(node.self().id())) {
        node.raft().confirmRemoval(shard, getPlacement(shard), () -> remove(shard, replica));
      }
    }
  }

  private void remove(int shard, ShardReplica replica) {
    if (!getPlacement(shard).contains(node.self().id()) && replicas.remove(shard, replica)) {
      LOG.info(
          "deleting the replica of shard {}, which has moved to nodes {}",
          shard,
          getPlacement(shard));
      destroyShard(shard, replica::destroy);
    }
  }

  private void replaceLostReplicas() {
    for (ShardReplica replica : List.copyOf(replicas.values())) {
      ShardContext shard = replica.getContext();
      if (node.raft().isDiskTrusted() && shard.group().getStatus().recovering()) {
        replica.getTrustCheck().queryPositions();
      }
      Optional<String> rebuildReason = replica.findRebuildReason();
      if (rebuildReason.isPresent()) {
        LOG.info("deleting the replica of shard {}, {}", shard.index(), rebuildReason.get());
        replicas.remove(shard.index());
        destroyShard(shard.index(), replica::destroy);
      } else {
        lostGroups.checkReplica(shard, replica.getLeader() != null);
      }
    }
  }

  /** Deletes the rows that a crash during a removal has left without a replica. */
  void deleteOrphans() {
    List<String> storeNames = node.stores().listNames();
    for (int shard = 0; shard < node.getShardMap().getShardCount(); shard++) {
      if (!replicas.containsKey(shard) && ShardStorage.hasStore(shard, storeNames)) {
        destroyShard(shard, new ShardStorage(shard, node.stores(), disk, node.loop())::destroy);
      }
    }
  }

  private void destroyShard(int shard, Consumer<Runnable> destroy) {
    indexReplicas();
    shardsBeingDestroyed.add(shard);
    destroy.accept(
        () -> {
          shardsBeingDestroyed.remove(shard);
          followShardMap(false);
        });
  }

  private void open(int shard, boolean bootstrap) {
    Membership bootstrapMembers = bootstrap ? new Membership(getPlacement(shard), List.of()) : null;
    replicas.put(
        shard,
        new ShardReplica(
            shard, node, disk, replication, deferredCalls, freePatchBytes, bootstrapMembers));
    indexReplicas();
  }

  private void indexReplicas() {
    replicasByShard = new ShardReplica[replicas.isEmpty() ? 0 : replicas.lastKey() + 1];
    replicas.forEach((shard, replica) -> replicasByShard[shard] = replica);
  }

  private List<Integer> getPlacement(int shard) {
    return node.getShardMap().getReplicas(node.self().site(), shard);
  }

  private void onStreamMessage(int senderId, StreamMessage message) {
    ShardReplica replica = find(message.shard());
    if (replica != null && isFromDeposedSite(replica.getContext(), message)) {
      return;
    }
    if (replica != null && message instanceof StreamMessage.Batch batch) {
      replica.getContext().group().observeIncarnation(batch.incarnation());
    } else if (replica != null && message instanceof StreamMessage.BootstrapPermit permit) {
      lostGroups.onPermit(replica.getContext(), permit);
    } else if (replica != null && !replica.getComparison().hasUnverifiedRows()) {
      replica.getUploader().onMessage(senderId, message);
    }
    ShardLeader leader = findLeader(message.shard());
    if (leader != null) {
      leader.onStreamMessage(senderId, message);
    }
  }

  /** A site that a promotion deposes must not recreate the group that replaces it. */
  private static boolean isFromDeposedSite(ShardContext shard, StreamMessage message) {
    int promotionId =
        shard
            .epochs()
            .getKnownPromotions()
            .addAll(shard.state().getCommittedEpoch().promotions())
            .getLastId();
    return switch (message) {
      case StreamMessage.Batch batch ->
          shard.state().getPromotion().isPrepared()
              || batch.primarySince() < Promotions.computeFirstNumber(promotionId);
      case StreamMessage.BootstrapPermit _ -> shard.isSuspended();
      default -> false;
    };
  }

  private void onMaintenanceMessage(int senderId, MaintenanceMessage message) {
    ShardReplica replica = find(message.shard());
    ShardLeader leader = findLeader(message.shard());
    if (replica != null && message instanceof MaintenanceMessage.Poll poll) {
      replica.getWorker().onPoll(senderId, poll);
    } else if (replica != null && message instanceof MaintenanceMessage.Unverified notice) {
      replica.getWorker().getCoverage().onNotice(senderId, notice);
    } else if (replica != null
        && message instanceof MaintenanceMessage.ComparisonMessage comparison) {
      replica.getComparison().onMessage(senderId, comparison);
    } else if (leader != null && message instanceof MaintenanceMessage.Progress progress) {
      leader.getWork().onProgress(senderId, progress);
    }
  }

  private void onPatch(PatchExchange.Message message) {
    ShardReplica replica = find(message.shard());
    if (replica != null) {
      replica.getWorker().getPatches().onPatch(message.patch());
    }
  }

  private FileTransfer.@Nullable Acceptance acceptCopy(int senderId, byte[] encodedHeader) {
    CopyHeader header = CopyHeader.CODEC.decode(encodedHeader);
    ShardReplica replica = find(header.shard());
    int runningCount = node.raft().getFileTransfer().countInbound(CopyHeader.TRANSFER_KIND);
    return replica == null || runningCount >= (header.relay() != null ? 2 : 1) * INBOUND_COPIES_MAX
        ? null
        : replica.acceptCopy(senderId, header);
  }
}
