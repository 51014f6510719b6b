package io.twoshape.cli.operator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardCopy;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.orchestrator.promotion.PromotionPlan;
import io.twoshape.server.driver.SitePromoter;
import java.util.Locale;
import java.util.stream.Collectors;

/** The output of {@code cluster promote}. */
final class PromotionText {
  private PromotionText() {}

  static String formatPlan(PromotionPlan plan, SitePromoter promoter) {
    Site survivor = plan.promoted().primarySite();
    TextTable table =
        new TextTable().addRow("SHARD", "EPOCH", "LAST COMMIT", "LAST CONTACT", "MAY BE LOST");
    for (PromotionPlan.ShardLoss shard : plan.shards()) {
      ShardCopy copy = shard.copy();
      table.addRow(
          copy.shard(),
          copy.epoch(),
          promoter.formatPosition(copy.position()),
          copy.contactAgeMillis() == ShardCopy.AGE_UNKNOWN
              ? "-"
              : String.format(Locale.ROOT, "%.1f s ago", copy.contactAgeMillis() / 1000.0),
          describeLoss(shard, survivor.getOther(), promoter));
    }
    String steps =
        plan.losesSteps()
            ? "The control log had reached epoch %d in phase %s, which no surviving shard has. Repeat those steps afterwards.%n"
                .formatted(plan.newestLogged().number(), plan.newestLogged().phase())
            : "";
    String notes =
        promoter.listNotes(survivor).stream().map("%s%n"::formatted).collect(Collectors.joining());
    return "%sSite %s becomes the primary in phase %s, without a standby.%n%s%s"
        .formatted(table, survivor, plan.promoted().phase(), steps, notes);
  }

  static String formatResult(Epoch promoted) {
    return "Site %s accepts writes in epoch %d, phase %s.%nIf site %s returns, 'twoshape export --lost-site %<s' reads the rows that only it has.%n"
        .formatted(
            promoted.primarySite(),
            promoted.number(),
            promoted.phase(),
            promoted.primarySite().getOther());
  }

  private static String describeLoss(
      PromotionPlan.ShardLoss shard, Site lostSite, SitePromoter promoter) {
    return switch (shard.loss()) {
      case NONE -> "nothing";
      case AFTER_SEAL -> "nothing, unless site %s opened after the seal".formatted(lostSite);
      case OTHER_PROMOTION -> "every write since the promotion of site " + lostSite;
      case AFTER_POSITION -> promoter.describeLaterWrites(shard.copy());
    };
  }
}
