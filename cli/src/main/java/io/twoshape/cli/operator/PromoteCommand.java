package io.twoshape.cli.operator;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.cli.ExitStatus;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.orchestrator.promotion.PromotionPlan;
import io.twoshape.server.ClusterException;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.operator.SitePromotion;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code twoshape cluster promote}. */
@Command(
    name = "promote",
    description =
        "Make the surviving site the primary after the other site was lost. Writes that had not reached it are lost.")
final class PromoteCommand implements Callable<Integer> {
  @Mixin DirectoryOption directory;

  @Option(names = "--lost-site", required = true, paramLabel = "SITE", description = "a or b.")
  Site lostSite;

  @Option(names = "--accept-loss", description = "Accept the losses that --dry-run lists.")
  boolean acceptLoss;

  @Option(
      names = "--dry-run",
      description = "Show what each shard has and may lose. Changes nothing.")
  boolean dryRun;

  @Option(
      names = "--cancel",
      description = "Resume the shards that an interrupted promotion has stopped.")
  boolean cancel;

  @Option(
      names = {"-y", "--yes"},
      description = "Confirm that the lost site is stopped, without the question.")
  boolean yes;

  @Override
  public Integer call() {
    if (cancel && (dryRun || acceptLoss)) {
      throw CommandException.forBadInput("--cancel excludes --dry-run and --accept-loss");
    }
    SitePromotion promotion =
        new SitePromotion(ClusterDirectory.open(directory.getPath()), lostSite);
    if (cancel) {
      System.out.printf(
          "Resumed %d shards of site %s.%n", promotion.cancelPreparation(), lostSite.getOther());
      return ExitStatus.DONE;
    }
    PromotionPlan preview = promotion.previewPromotion();
    if (dryRun || !acceptLoss) {
      System.out.print(PromotionText.formatPlan(preview, promotion.getPromoter()));
      if (!dryRun) {
        throw CommandException.forFailure("a promotion needs --accept-loss; nothing was changed");
      }
      System.err.println("This was a dry run; nothing was changed.");
      return ExitStatus.DONE;
    }
    Confirmation.requireTerminal("promotion", yes);
    PromotionPlan plan = prepareAndConfirm(promotion, preview);
    try {
      Epoch promoted = promotion.commitPromotion(plan);
      System.out.print(PromotionText.formatResult(promoted));
    } catch (ClusterException e) {
      throw addRemedy(e);
    }
    return ExitStatus.DONE;
  }

  /** The question follows the preparation, so a lost site that starts later gets no answer. */
  private PromotionPlan prepareAndConfirm(SitePromotion promotion, PromotionPlan preview) {
    try {
      PromotionPlan plan = promotion.prepareShards(preview);
      System.out.print(PromotionText.formatPlan(plan, promotion.getPromoter()));
      System.out.flush();
      System.err.printf(
          "The shards of site %s have stopped. If you interrupt this command, run it again or with --cancel.%n",
          lostSite.getOther());
      try {
        Confirmation.confirmPromotion(lostSite, yes);
      } catch (CommandException declined) {
        var _ = promotion.cancelPreparation();
        throw declined;
      }
      return plan;
    } catch (ClusterException e) {
      throw addRemedy(e);
    }
  }

  private ClusterException addRemedy(ClusterException cause) {
    return new ClusterException(
        "%s. The shards of site %s may be stopped: run the command again, or resume them with 'cluster promote --lost-site %s --cancel'"
            .formatted(cause.getMessage(), lostSite.getOther(), lostSite),
        cause);
  }
}
