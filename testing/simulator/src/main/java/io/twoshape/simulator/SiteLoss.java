package io.twoshape.simulator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Promotions;
import io.twoshape.orchestrator.api.CommandRefusedException;
import io.twoshape.orchestrator.promotion.PromotionPlan;
import io.twoshape.simruntime.SimNetwork;
import io.twoshape.simulator.cluster.RandomChoices;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.simulator.workload.SimOperator;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Loses a whole site among random commands, promotes the other, and lets the lost one return. */
record SiteLoss(Harness harness, RandomGenerator random) {
  void loseAndPromote(List<String> plans) {
    SimNetwork network = harness.world.getNetwork();
    runCommandsUntilLoss(plans);
    Epoch epoch = harness.epochs.getLatest();
    boolean losesPrimary = epoch.sealed() ? random.nextBoolean() : random.nextInt(8) > 0;
    Site lostSite = losesPrimary ? epoch.primarySite() : epoch.primarySite().getOther();
    List<SimNode> lostNodes = harness.cluster.getNodes(lostSite);
    if (random.nextBoolean()) {
      network.setSiteLinkCut(true);
      harness.world.runFor(RandomChoices.drawDuration(random, 1, 2000));
    }
    boolean onlyCutOff = random.nextInt(4) == 0;
    network.setSiteLinkCut(onlyCutOff);
    if (!onlyCutOff) {
      lostNodes.forEach(SimNode::losePower);
    }
    // A site that has given up its standby serves after a restart, whatever the standby knows.
    boolean mayServe = onlyCutOff || !harness.epochs.getLatest().replicating();
    harness.world.runFor(RandomChoices.drawDuration(random, 1, 3000));

    SimPromotion promotion = new SimPromotion(harness, lostSite);
    PromotionPlan plan = tryPromote(promotion, lostSite.getOther());
    if (plan == null) {
      network.setSiteLinkCut(false);
      lostNodes.forEach(harness.cluster::restartNode);
      return;
    }
    countPromotion(plan, epoch, onlyCutOff);
    if (!mayServe) {
      recordLosses(plan);
    }
    network.setSiteLinkCut(onlyCutOff || random.nextBoolean());
    lostNodes.forEach(harness.cluster::restartNode);
    harness.world.runFor(RandomChoices.drawDuration(random, random.nextBoolean() ? 1 : 4000, 6000));
    network.setSiteLinkCut(false);
    promotion.awaitFence();
    if (mayServe) {
      recordLosses(plan);
    }
    harness.world.runFor(RandomChoices.drawDuration(random, 1, 2000));
    promotion.emptyLostSite();
  }

  private void runCommandsUntilLoss(List<String> plans) {
    Epoch first = harness.epochs.getLatest();
    int planIndex = Shipments.countContractedPlans(first);
    if (first.phase() == Phase.BASELINE
        && !first.tables().getFirst().isRolledBack()
        && planIndex < plans.size()) {
      harness.runCommand(Shipments.createStart(plans, planIndex));
    }
    SimOperator operator =
        new SimOperator(harness.cluster, harness.epochs, harness.coverage, plans, true);
    operator.start();
    if (random.nextBoolean()) {
      harness.world.tryRunUntil(() -> harness.epochs.getLatest().sealed(), Duration.ofSeconds(15));
      harness.world.runFor(RandomChoices.drawDuration(random, 0.1, 150));
    } else {
      harness.world.runFor(RandomChoices.drawDuration(random, 100, 5000));
    }
    operator.stop();
  }

  /** Returns null if the promotion is refused. */
  private @Nullable PromotionPlan tryPromote(SimPromotion promotion, Site survivor) {
    int id = Promotions.NO_ID;
    try {
      // The command may be interrupted after its preparation, and run again.
      do {
        id = promotion.previewPromotion().getPromotionId();
        promotion.prepareShards(id);
        restartSomeNodes(survivor);
      } while (random.nextInt(5) == 0);
      PromotionPlan plan = promotion.commitPromotion(id);
      promotion.awaitOpenShards();
      restartSomeNodes(survivor);
      return plan;
    } catch (CommandRefusedException refusal) {
      harness.world.trace(() -> "the promotion is refused: " + refusal.getMessage());
      harness.coverage.count("promotion: refused, " + classifyRefusal(refusal));
      if (id != Promotions.NO_ID) {
        promotion.cancelPreparation();
      }
      return null;
    }
  }

  /** Returns the first words of the reason, which name no shard or epoch. */
  private static String classifyRefusal(CommandRefusedException refusal) {
    return String.valueOf(refusal.getMessage()).replaceAll("^.*?site . |[:;,].*", "");
  }

  private void restartSomeNodes(Site site) {
    if (random.nextInt(4) == 0) {
      List<SimNode> nodes =
          harness.cluster.getNodes(site).stream().filter(_ -> random.nextBoolean()).toList();
      nodes.forEach(SimNode::losePower);
      nodes.forEach(harness.cluster::restartNode);
      harness.world.runFor(RandomChoices.drawDuration(random, 100, 3000));
    }
  }

  private void recordLosses(PromotionPlan plan) {
    if (harness.history.recordLosses(plan) > 0) {
      harness.coverage.count("promotion: lost acknowledged writes");
    }
  }

  private void countPromotion(PromotionPlan plan, Epoch epochAtLoss, boolean onlyCutOff) {
    harness.coverage.count("promotion: in phase " + plan.promoted().phase());
    harness.coverage.count("promotion: lost site " + (onlyCutOff ? "cut off" : "stopped"));
    if (epochAtLoss.sealed()) {
      boolean ofSource = plan.promoted().primarySite() == epochAtLoss.primarySite();
      harness.coverage.count("promotion: of a seal's " + (ofSource ? "source" : "target"));
    }
  }
}
