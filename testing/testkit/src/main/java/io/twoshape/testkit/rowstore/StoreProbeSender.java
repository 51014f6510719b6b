package io.twoshape.testkit.rowstore;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.client.routing.DirectRpc;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.schema.ShapeDefinitions;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.SessionId;
import io.twoshape.protocol.ShardMap;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.probe.ShardLeaders;
import io.twoshape.testkit.workload.ProbeSender;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends probes to the row store's shard leaders. */
final class StoreProbeSender implements ProbeSender {
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  // Enough that a fault on one of the nodes hides no event.
  private static final int WATCHED_NODE_COUNT = 3;

  private record Leader(int nodeId, int shard, String key) {
    /** A poll reads an absent row. A scan would merge the shard's memtables and files each time. */
    static Leader of(int nodeId, int shard, int shardCount) {
      String key =
          IntStream.iterate(0, index -> index + 1)
              .mapToObj(index -> "epoch-watch-" + index)
              .filter(candidate -> ShardMap.computeShard(candidate, shardCount) == shard)
              .findFirst()
              .orElseThrow();
      return new Leader(nodeId, shard, key);
    }
  }

  private final EventLoop loop;
  private final RequestRouter router;
  private final SessionId session =
      new SessionId(System.currentTimeMillis(), new SplittableRandom().nextLong());
  private final Map<Site, int[]> leaderIds = new EnumMap<>(Site.class);
  private List<Leader> watchedLeaders = List.of();
  private long pollEpoch;
  private int pollCount;
  private long writeCount;

  StoreProbeSender(EventLoop loop, RequestRouter router) {
    this.loop = loop;
    this.router = router;
  }

  @Override
  public void selectTargets(Status status) {
    for (Site site : Site.values()) {
      leaderIds.put(site, ShardLeaders.findLeaderIds(status, site));
    }
    List<Integer> primaryIds = IntStream.of(getLeaderIds(status.primarySite())).boxed().toList();
    watchedLeaders =
        primaryIds.stream()
            .distinct()
            .limit(WATCHED_NODE_COUNT)
            .map(nodeId -> Leader.of(nodeId, primaryIds.indexOf(nodeId), primaryIds.size()))
            .toList();
    pollEpoch = status.epoch();
  }

  @Override
  public void sendWrite(
      Event.Probe probe, Mutation mutation, BiConsumer<Outcome, Optional<EpochSummary>> onOutcome) {
    int[] nodeIds = getLeaderIds(probe.site());
    int shard = ShardMap.computeShard(mutation.key(), nodeIds.length);
    long sequence = ++writeCount;
    Operation write =
        new Operation.Write(
            session,
            sequence,
            Math.max(0, sequence - Limits.SESSION_WINDOW_MAX / 2),
            List.of(mutation));
    sendOnce(
        nodeIds[shard],
        shard,
        probe.epoch(),
        ShipmentGenerator.NEW_SHAPE,
        write,
        WRITE_TIMEOUT,
        reply ->
            onOutcome.accept(
                reply
                    .map(ClientMessage.Reply::result)
                    .map(StoreWorkloadClient::convertResult)
                    .orElseGet(Outcome.Unanswered::new),
                reply.map(ClientMessage.Reply::epoch)));
  }

  @Override
  public void pollEpoch(Consumer<EpochSummary> onEpoch) {
    Leader leader = watchedLeaders.get(pollCount++ % watchedLeaders.size());
    sendOnce(
        leader.nodeId(),
        leader.shard(),
        pollEpoch,
        null,
        new Operation.Get(leader.key()),
        POLL_TIMEOUT,
        reply -> reply.map(ClientMessage.Reply::epoch).ifPresent(onEpoch));
  }

  private int[] getLeaderIds(Site site) {
    return Objects.requireNonNull(leaderIds.get(site));
  }

  /** Sends one attempt to {@code nodeId}. The reply is empty after {@code timeout}. */
  private void sendOnce(
      int nodeId,
      int shard,
      long epoch,
      @Nullable String shape,
      Operation operation,
      Duration timeout,
      Consumer<Optional<ClientMessage.Reply>> onReply) {
    DirectRpc rpc = router.getDirectRpc();
    long sentCallId =
        rpc.sendRequest(
            nodeId,
            callId ->
                new ClientMessage.Request(
                    callId,
                    shard,
                    epoch,
                    ShipmentGenerator.TABLE,
                    shape,
                    ShapeDefinitions.UNBOUND,
                    operation,
                    null,
                    0),
            reply -> onReply.accept(Optional.of(reply)));
    loop.schedule(
        timeout,
        () -> {
          if (rpc.cancelRequest(sentCallId)) {
            onReply.accept(Optional.empty());
          }
        });
  }
}
