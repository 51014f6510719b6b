package io.twoshape.orchestrator;

import static io.twoshape.orchestrator.DeciderMessage.QUERY_INTERVAL;
import static io.twoshape.orchestrator.DeciderMessage.REPLY_AGE_MAX;

import io.twoshape.core.driver.DelegationDriver;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.log.Change;
import java.util.List;
import java.util.Objects;

/**
 * The control leader's wait for the decision of a delegated seal. No timeout ends it: only a
 * decision that the decider or a shard has committed does. After a timeout the leader withdraws the
 * delegation, by asking the decider for the abort and the source's shards for a refusal.
 */
final class PendingDelegation {

  /** Proposes the entry that records a decision. */
  interface Recorder {
    void recordHandover();

    void recordAbort(String reason);
  }

  private final LeaderContext context;
  private final EpochTracker epochs;
  private final Recorder recorder;
  private final DelegationDriver driver;
  private final Change.Decider decider;
  private final Epoch seal;
  private final Epoch abort;
  private EventLoop.Timer queryTimer = () -> {};

  private String withdrawalReason = "";
  private long sealReplyNanos;
  private boolean sealPublished;
  private boolean ended;

  PendingDelegation(LeaderContext context, EpochTracker epochs, Recorder recorder) {
    this.context = context;
    this.epochs = epochs;
    this.recorder = recorder;
    driver = context.shards().getDelegation().orElseThrow();
    decider = Objects.requireNonNull(context.state().findDecider());
    seal = context.getEpoch();
    sealReplyNanos = context.loop().nanoTime() - REPLY_AGE_MAX.toNanos();
    abort = new Step(new Transition.Abort(), seal).to();
    driver.watchDecisions(
        seal, List.of(seal.handOver(), abort), decision -> onDecision(decision.summarize(), ""));
  }

  /** Until the withdrawal, each query tells the decider that this leader times the seal. */
  void startQueries() {
    queryDecider();
  }

  void withdrawDelegation(String reason) {
    withdrawalReason = reason;
    queryDecider();
  }

  void onReply(DeciderMessage.Reply reply) {
    if (reply.incarnation() != decider.incarnation() || reply.epoch() == null) {
      return;
    }
    if (!reply.epoch().sealed()) {
      onDecision(reply.epoch(), reply.abortReason());
    } else if (reply.leads()) {
      sealReplyNanos = context.loop().nanoTime();
    }
  }

  /** If not, a source that has not sealed is not slow: it has received no seal. */
  boolean isDeciderPublishingSeal() {
    return !context.loop().hasElapsed(REPLY_AGE_MAX, sealReplyNanos);
  }

  void close() {
    ended = true;
    queryTimer.cancel();
  }

  private void queryDecider() {
    queryTimer.cancel();
    boolean withdrawn = !withdrawalReason.isEmpty();
    var query = new DeciderMessage.Query(decider, withdrawn);
    decider.voterIds().forEach(id -> driver.getNetwork().send(id, DeciderMessage.PROTOCOL, query));
    if (withdrawn && !epochs.isActive()) {
      driver.requestRefusal(abort);
    } else if (withdrawn && !sealPublished) {
      // No shard can refuse any more, and a source node that restarts must not serve.
      sealPublished = true;
      context.shards().installEpoch(seal);
    }
    queryTimer = context.loop().schedule(QUERY_INTERVAL, this::queryDecider);
  }

  private void onDecision(EpochSummary decision, String abortReason) {
    if (ended || decision.number() != abort.number()) {
      return;
    }
    close();
    if (decision.primarySite() != seal.primarySite()) {
      recorder.recordHandover();
    } else if (!abortReason.isEmpty()) {
      recorder.recordAbort(abortReason);
    } else {
      recorder.recordAbort(
          withdrawalReason.isEmpty() ? "the decider has aborted it" : withdrawalReason);
    }
  }
}
