package io.twoshape.store;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.driver.MirrorReport;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.ShardMap;
import io.twoshape.raft.RaftHost;
import io.twoshape.rpc.transport.ClientNames;
import io.twoshape.store.mirror.MirrorLease;
import io.twoshape.store.mirror.MirrorMessage;
import io.twoshape.store.mirror.SealNotifier;
import io.twoshape.store.serving.BatchPreparer;
import io.twoshape.store.serving.RowPrefetcher;
import io.twoshape.store.serving.ServerCall;
import io.twoshape.store.serving.TrafficMeter;
import io.twoshape.store.serving.WriteScheduler;
import io.twoshape.store.shard.EpochSource;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.shard.StoreSettings;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Routes client messages to the local shard leaders, and sends their replies. It also relays for a
 * client that cannot reach another node (journal/client-relay.md).
 */
final class ClientEndpoint {
  /** Below the idle time after which a client looks for a relay. */
  private static final long RELAY_BACKLOG_NANOS_MAX = 150_000_000;

  private final NodeInfo self;
  private final EventLoop loop;
  private final Network network;
  private final EpochSource epochs;
  private final Supplier<ShardMap> shardMaps;
  private final LocalReplicas replicas;
  private final TrafficMeter traffic;
  private final MirrorLease mirrorLease;
  private final WriteScheduler writes;
  private final SealNotifier sealNotifier;
  private final BatchPreparer preparer;

  private final RowPrefetcher prefetcher;
  private final Consumer<ServerCall> router = this::routeCall;
  private final ServerCall.Origin clientOrigin = new Origin(router, this::sendReply);
  private final ServerCall.Origin mirrorOrigin =
      new Origin(this::routeMirroredCall, this::sendMirroredReply);

  private final class Origin implements ServerCall.Origin {
    private final Consumer<ServerCall> handler;
    private final BiConsumer<ServerCall, Result> replier;

    Origin(Consumer<ServerCall> handler, BiConsumer<ServerCall, Result> replier) {
      this.handler = handler;
      this.replier = replier;
    }

    @Override
    public void sendReply(ServerCall call, Result result) {
      replier.accept(call, result);
    }

    @Override
    public void restartAfterPrefetch(ServerCall call) {
      ShardReplica replica = replicas.find(call.request().shard());
      if (replica == null) {
        handler.accept(call);
      } else {
        prefetcher.prefetchRows(replica.getContext(), call, handler);
      }
    }
  }

  ClientEndpoint(
      NodeInfo self,
      EventLoop loop,
      Network network,
      StoreSettings settings,
      RaftHost raft,
      EpochSource epochs,
      Supplier<ShardMap> shardMaps,
      LocalReplicas replicas,
      TrafficMeter traffic,
      MirrorLease mirrorLease) {
    this.self = self;
    this.loop = loop;
    this.network = network;
    this.epochs = epochs;
    this.shardMaps = shardMaps;
    this.replicas = replicas;
    this.traffic = traffic;
    writes =
        new WriteScheduler(
            loop, network::getClientBacklogNanos, settings.shardRowsPerMilli(), this::prepareWrite);
    preparer = new BatchPreparer(loop);
    prefetcher = new RowPrefetcher(raft);
    sealNotifier = new SealNotifier(network);
    this.mirrorLease = mirrorLease;
  }

  void onMessage(Peer client, ClientMessage message) {
    if (message instanceof ClientMessage.Request request) {
      receiveCall(new ServerCall(client, request, loop.nanoTime(), clientOrigin));
    } else if (message instanceof ClientMessage.MirroredRequest mirrored) {
      routeMirroredCall(new ServerCall(client, mirrored.request(), loop.nanoTime(), mirrorOrigin));
    } else if (message instanceof ClientMessage.MirrorFeedback feedback) {
      mirrorLease.addReport(new MirrorReport(client.name(), feedback.statistics()));
    } else if (message instanceof ClientMessage.SubscribeToSeal) {
      sealNotifier.addSubscriber(client.id());
    } else if (message instanceof ClientMessage.DescribeCluster describe) {
      network.send(
          client.id(),
          ClientMessage.PROTOCOL,
          new ClientMessage.ClusterDescription(
              describe.callId(),
              shardMaps.get().replaceNodes(network::applyConfiguredAddress),
              epochs.getAnnouncedEpoch()));
    } else if (message instanceof ClientMessage.Relay relay && isStoreNode(relay.nodeId())) {
      network.send(
          relay.nodeId(),
          RelayMessage.PROTOCOL,
          new RelayMessage.Request(
              client.id(), client.name(), relay.request(), relay.unreachable()));
    }
  }

  void onEpoch(Epoch committed) {
    sealNotifier.onEpoch(committed);
  }

  void onRelayMessage(Peer sender, RelayMessage message) {
    switch (message) {
      case RelayMessage.Request request -> receiveRelayedRequest(sender.id(), request);
      case RelayMessage.Reply reply ->
          network.send(reply.clientId(), ClientMessage.PROTOCOL, reply.reply());
    }
  }

  void onMirrorMessage(Peer sender, MirrorMessage message) {
    if (message instanceof MirrorMessage.Poll poll) {
      mirrorLease.onPoll(sender.id(), poll);
    } else if (message instanceof MirrorMessage.Request mirrored) {
      Origin origin =
          new Origin(
              this::routeLeadersCopy,
              (_, result) ->
                  network.send(
                      sender.id(),
                      MirrorMessage.PROTOCOL,
                      new MirrorMessage.Reply(mirrored.ticket(), result)));
      routeLeadersCopy(new ServerCall(sender, mirrored.request(), loop.nanoTime(), origin));
    } else if (message instanceof MirrorMessage.Reply reply) {
      ShardLeader leader = replicas.findLeader(reply.ticket().shard());
      if (leader != null) {
        leader.getSuccessorWarmer().onReply(reply);
      }
    } else if (message instanceof MirrorMessage.DeferTransfer deferral) {
      ShardLeader leader = replicas.findLeader(deferral.shard());
      if (leader != null) {
        leader.getSuccessorWarmer().deferTransferTo(sender.id());
      }
    }
  }

  long getWriteBacklogNanos() {
    return writes.getBacklogNanos();
  }

  private boolean isStoreNode(int nodeId) {
    return shardMaps.get().nodes().stream()
        .anyMatch(target -> target.id() == nodeId && target.role() == NodeInfo.Role.STORE);
  }

  private void receiveRelayedRequest(int relayId, RelayMessage.Request relayed) {
    // An overloaded node is silent too. If relayed requests overtook its backlog, every client
    // would repeat its requests through a relay.
    if (!relayed.unreachable() && network.getClientBacklogNanos() > RELAY_BACKLOG_NANOS_MAX) {
      return;
    }
    receiveCall(
        new ServerCall(
            new Peer(relayId, Peer.Role.APP, relayed.clientName()),
            relayed.request(),
            loop.nanoTime(),
            new Origin(
                router,
                (call, result) ->
                    network.send(
                        relayId,
                        RelayMessage.PROTOCOL,
                        new RelayMessage.Reply(relayed.clientId(), finishCall(call, result))))));
  }

  private void receiveCall(ServerCall call) {
    mirrorLease.recordRequest(call.arrivalNanos());
    if (findLedShard(call) == null) {
      routeCall(call);
    } else if (!(call.request().operation() instanceof Operation.Write write)) {
      writes.recordRead(call);
      routeCall(call);
    } else if (!writes.trySchedule(call, write.mutations().size())) {
      call.replyRetry(ErrorCode.OVERLOADED, self.id());
    }
  }

  private void prepareWrite(ServerCall call) {
    ShardContext shard = findLedShard(call);
    if (shard == null || !preparer.tryPrepare(shard, call, router)) {
      routeCall(call);
    }
  }

  private @Nullable ShardContext findLedShard(ServerCall call) {
    ShardReplica replica = replicas.find(call.request().shard());
    return replica == null || replica.getLeader() == null ? null : replica.getContext();
  }

  private void routeCall(ServerCall call) {
    ShardReplica replica = replicas.find(call.request().shard());
    ShardLeader leader = replica == null ? null : replica.getLeader();
    String callerName = call.request().callerName();
    if (leader == null) {
      if (replica == null || !replica.getElectionCalls().tryDeferCall(call, router)) {
        redirectCall(call, replica);
      }
    } else if (callerName != null && !ClientNames.isValid(callerName)) {
      call.reply(
          new Result.Refused(ErrorCode.BAD_REQUEST, "callerName is not a valid client name", 0));
    } else if (hasOnlyKeysOfShard(call.request())) {
      leader.handleCall(call);
    } else {
      call.reply(
          new Result.Refused(
              ErrorCode.BAD_REQUEST,
              "a key does not belong to shard " + call.request().shard(),
              0));
    }
  }

  private void routeMirroredCall(ServerCall call) {
    ShardReplica replica = replicas.find(call.request().shard());
    if (replica == null || replica.getLeader() == null) {
      redirectCall(call, replica);
    } else {
      replica.getMirrorHandler().handleCallAsLeader(call);
    }
  }

  private void routeLeadersCopy(ServerCall call) {
    ShardReplica replica = replicas.find(call.request().shard());
    if (replica != null) {
      replica.getMirrorHandler().handleCall(call);
    }
  }

  private static void redirectCall(ServerCall call, @Nullable ShardReplica replica) {
    call.replyRetry(
        ErrorCode.NOT_LEADER,
        replica == null ? NodeInfo.NO_NODE : replica.getContext().group().getLeaderId());
  }

  private void sendMirroredReply(ServerCall call, Result result) {
    ShardLeader leader = replicas.findLeader(call.request().shard());
    network.send(
        call.client().id(),
        ClientMessage.PROTOCOL,
        new ClientMessage.MirroredReply(
            call.request().callId(),
            result,
            call.prefetched(),
            leader != null && leader.wasRecentlyPrimary()));
  }

  private boolean hasOnlyKeysOfShard(ClientMessage.Request request) {
    int shardCount = shardMaps.get().getShardCount();
    if (request.operation() instanceof Operation.Write write) {
      for (Mutation mutation : write.mutations()) {
        if (ShardMap.computeShard(mutation.key(), shardCount) != request.shard()) {
          return false;
        }
      }
    }
    return !(request.operation() instanceof Operation.Get get)
        || ShardMap.computeShard(get.key(), shardCount) == request.shard();
  }

  private void sendReply(ServerCall call, Result result) {
    network.send(call.client().id(), ClientMessage.PROTOCOL, finishCall(call, result));
  }

  /** Counts the call as answered, and returns its reply. */
  private ClientMessage.Reply finishCall(ServerCall call, Result result) {
    ShardReplica replica = replicas.find(call.request().shard());
    ShardLeader leader = replica == null ? null : replica.getLeader();
    // A recovering replica may have an epoch that a restore has discarded. A fenced one names the
    // promotion's, so that the client follows it.
    EpochSummary epoch =
        replica == null
                || replica.getContext().isFenced()
                || (leader == null && replica.getContext().group().getStatus().recovering())
            ? epochs.getAnnouncedEpoch().summarize()
            : replica.getContext().state().getCatalog().getSummary();
    traffic.recordReply(call, result);
    return new ClientMessage.Reply(
        call.request().callId(),
        epoch,
        leader == null ? NodeInfo.NO_NODE : leader.getOtherSiteLeaderId(),
        shardMaps.get().version(),
        mirrorLease.getLatencyMaxMillis(),
        result,
        loop.nanoTime());
  }
}
