package io.twoshape.client.routing;

import io.twoshape.client.routing.Call.Attempt;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.ClientMessage.Reply;
import io.twoshape.protocol.Result;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Drives the calls of one shard to their outcomes. Every event ends in {@link #dispatchCall}, which
 * is idempotent: it sends only what the current epoch and leaders require and is not yet in flight.
 * All calls are visited only when a leader or the epoch has changed.
 */
final class ShardRouter {
  /** After a deferral of this length, repeating the request at once cannot spin. */
  private static final long LONG_DEFERRAL_NANOS = 200_000_000;

  private static final long NOT_STALLED = -1;

  private final EventLoop loop;
  private final ClusterView cluster;
  private final RpcClient rpcClient;
  private final FailureDetector detector;
  private final RequestMirror mirror;
  private final int shard;
  private final CallTable calls;
  private final ShardView view;
  private final SessionAllocator sessions;

  /** Null until the first backoff, since a client may use thousands of shards. */
  private @Nullable RetryQueue retries;

  /** The epoch in which a call first found no responsive leader. */
  private long stalledEpoch = NOT_STALLED;

  ShardRouter(
      EventLoop loop,
      ClusterView cluster,
      RpcClient rpcClient,
      FailureDetector detector,
      RequestMirror mirror,
      ConnectionWarmer warmer,
      CallTable calls,
      int shard) {
    this.loop = loop;
    this.cluster = cluster;
    this.rpcClient = rpcClient;
    this.detector = detector;
    this.mirror = mirror;
    this.shard = shard;
    this.calls = calls;
    view =
        new ShardView(
            loop, cluster, rpcClient, detector, warmer, calls, shard, this::dispatchCalls);
    sessions = new SessionAllocator(loop);
  }

  void addCall(Call call) {
    if (call.payload instanceof Payload.Write write) {
      sessions.assignSession(write, call.options);
    }
    calls.addCall(shard, call);
  }

  void dispatchCalls() {
    if (retries != null) {
      retries.onRouteChanged();
    }
    stalledEpoch = NOT_STALLED;
    calls.forEachCall(shard, this::dispatchCall);
  }

  /** Returns the calls that have waited for {@code node}. The caller must dispatch them. */
  List<Call> takeStalledCalls(NodeChannel node) {
    if (stalledEpoch == NOT_STALLED || !view.getLocator(node.site).isLeader(node)) {
      return List.of();
    }
    stalledEpoch = NOT_STALLED;
    return calls.copyCalls(shard);
  }

  void abandonCalls(String reason) {
    for (Call call = calls.findOldestCall(shard);
        call != null;
        call = calls.findOldestCall(shard)) {
      abandonCall(call, ErrorCode.UNAVAILABLE, reason);
    }
  }

  void abandonCall(Call call, ErrorCode code, String reason) {
    removeCall(call, null);
    if (call.payload instanceof Payload.Write write) {
      sessions.abandonWrite(write, call.getLatestAttempt() != null);
    }
    call.reportAbandoned(code, reason, cluster.getEpoch());
  }

  /** Enforces deadlines, and continues the search for a leader and the deferred retries. */
  void onTick(long nowNanos) {
    Call oldest = calls.findOldestCall(shard);
    for (; oldest != null && oldest.isExpired(nowNanos); oldest = calls.findOldestCall(shard)) {
      Attempt latest = oldest.getLatestAttempt();
      if (latest == null || !latest.node.hasRepliedToRequestSince(oldest.startNanos)) {
        // A short timeout ends each search before it doubts the primary site or the map.
        view.expireFallback(nowNanos);
        cluster.refreshFromAnyNode();
      }
      String reason = "shard " + shard + " did not serve the request before the timeout";
      abandonCall(oldest, ErrorCode.UNAVAILABLE, reason);
    }
    if (oldest == null) {
      return;
    }
    if (stalledEpoch == view.getEpoch().number()) {
      view.searchLeaders(oldest, nowNanos);
    } else if (stalledEpoch != NOT_STALLED) {
      dispatchCalls();
    }
    if (retries != null) {
      retries.onTick(nowNanos);
    }
  }

  void pingNode(NodeChannel node, Call call, long nowNanos) {
    view.getLocator(node.site).sendProbe(node.getNextHop(), node, call, nowNanos);
  }

  void dispatchCall(Call call) {
    long now = loop.nanoTime();
    if (!call.isDispatchable(now)) {
      return;
    }
    EpochSummary epoch = view.getEpoch();
    long requestEpoch = call.computeRequestEpoch(epoch);
    boolean awaitsDecision = epoch.sealed() && requestEpoch > epoch.number();
    if (!awaitsDecision || !cluster.isSealRecent()) {
      dispatchToSite(call, epoch.primarySite(), requestEpoch, awaitsDecision, now);
    }
    if (awaitsDecision) {
      dispatchToSite(call, epoch.primarySite().getOther(), requestEpoch, awaitsDecision, now);
    }
  }

  private void dispatchToSite(
      Call call, Site site, long requestEpoch, boolean awaitsDecision, long nowNanos) {
    LeaderLocator locator = view.getLocator(site);
    if (locator.hasResponsiveLeader()) {
      locator.probePreferredLeader(call, nowNanos);
      locator.probeDirectRoute(call, nowNanos);
    } else {
      locator.searchLeader(call, nowNanos);
      stalledEpoch = stalledEpoch == NOT_STALLED ? view.getEpoch().number() : stalledEpoch;
    }
    NodeChannel leader = locator.getLeader();
    if (leader == null) {
      return;
    }
    Attempt latest = call.findLatestAttempt(site);
    boolean due;
    if (latest != null && locator.isLeader(latest.node) && latest.epoch == requestEpoch) {
      due = !leader.isSuspected() && !latest.isInFlight();
    } else {
      // The suspicion of a standby node may be old, and a probe would add a round trip to the
      // cutover.
      due = !leader.isSuspected() || awaitsDecision;
    }
    if (due) {
      Attempt attempt = call.addAttempt(rpcClient.allocateCallId(), leader, requestEpoch, nowNanos);
      detector.addAttempt(attempt);
      rpcClient.sendAttempt(attempt, call.createRequest(attempt, loop));
      if (leader.getMirrorLatencyMaxMillis() > 0 && !awaitsDecision) {
        startMirrorSample(attempt);
      }
    }
  }

  /** A scan's latency depends on its page, so it says little about a site. */
  private void startMirrorSample(Attempt attempt) {
    if (attempt.earlier == null && !(attempt.getCall().payload instanceof Payload.Scan)) {
      mirror.startSample(attempt);
    }
  }

  void onReply(Attempt attempt, Reply reply) {
    Call call = attempt.getCall();
    view.observeVersions(attempt.node, reply);
    // Outdated hints would move the leader back and forth, and each move resends every call.
    boolean outdated = reply.result() instanceof Result.Retry && attempt.isSuperseded();
    boolean leaderChanged = !outdated && view.observeLeaders(attempt.node, reply);
    Result result = reply.result();
    if (result instanceof Result.Retry retry) {
      result = call.onRetry(retry.code(), reply.epoch().number());
      if (!outdated) {
        view.observeRefusal(attempt.node, retry.code(), reply.epoch());
      }
      if (result == null && !outdated && needsBackoff(attempt, retry.code())) {
        deferCall(call, retry.code());
      }
    }
    if (result == null) {
      dispatchCall(call);
    } else {
      if (retries != null) {
        retries.onCallServed(call);
      }
      view.getLocator(attempt.node.site).onCallServed();
      completeCall(call, result, reply.epoch());
    }
    if (leaderChanged) {
      dispatchCalls();
    }
  }

  /** Returns false if the next attempt differs from {@code attempt} in its epoch or its node. */
  private boolean needsBackoff(Attempt attempt, ErrorCode code) {
    Call call = attempt.getCall();
    EpochSummary epoch = view.getEpoch();
    boolean siteChanged = !epoch.sealed() && attempt.node.site != epoch.primarySite();
    if (siteChanged || call.computeRequestEpoch(epoch) != attempt.epoch) {
      call.resetRedirectCount();
      return false;
    }
    if (!view.getLocator(attempt.node.site).isLeader(attempt.node) && call.tryRedirect()) {
      return false;
    }
    return code == ErrorCode.OVERLOADED
        || loop.nanoTime() - attempt.sentNanos < LONG_DEFERRAL_NANOS;
  }

  private void deferCall(Call call, ErrorCode code) {
    if (retries == null) {
      retries = new RetryQueue(loop.getRandom(), this::dispatchCall);
    }
    retries.deferCall(call, code, loop.nanoTime());
  }

  private void completeCall(Call call, Result result, EpochSummary epoch) {
    removeCall(call, result);
    if (call.payload instanceof Payload.Write write) {
      sessions.completeWrite(write, result);
    }
    call.reportOutcome(result, epoch);
  }

  private void removeCall(Call call, @Nullable Result result) {
    boolean wasLastCall = calls.removeCall(call);
    Attempt timedAttempt = call.getTimedAttempt();
    if (timedAttempt != null) {
      LeaderLocator standby = view.getLocator(view.getEpoch().primarySite().getOther());
      standby.prepareRoute(call, loop.nanoTime());
      mirror.onCallEnded(timedAttempt, result, standby);
    }
    if (wasLastCall) {
      stalledEpoch = NOT_STALLED;
      retries = null;
    }
    for (Attempt attempt = call.getLatestAttempt(); attempt != null; attempt = attempt.earlier) {
      if (!attempt.hasReply()) {
        detector.removeAttempt(attempt);
        rpcClient.removeRequest(attempt.callId());
      }
    }
  }
}
