package io.twoshape.cli.operator;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.cli.ExitStatus;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardCopy;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.PostgresProvider;
import io.twoshape.postgres.access.PrimaryConfirmation;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.term.Shard;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.driver.DriverProvider;
import io.twoshape.server.driver.NodeSitePromoter;
import io.twoshape.server.operator.ControlRecovery;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code twoshape cluster confirm-primary}. */
@Command(
    name = "confirm-primary",
    description =
        "Let a primary site that has restarted accept writes, while the other site is unreachable.")
final class ConfirmPrimaryCommand implements Callable<Integer> {
  private record Result(boolean writable, String message) {}

  @Mixin DirectoryOption directory;

  @Option(
      names = "--site",
      required = true,
      paramLabel = "SITE",
      description = "The primary site: a or b.")
  Site site;

  @Option(
      names = {"-y", "--yes"},
      description = "Skip the confirmation.")
  boolean yes;

  @Override
  public Integer call() {
    ClusterDirectory cluster = ClusterDirectory.open(directory.getPath());
    DriverProvider provider = DriverProvider.loadProvider(cluster.getConfig());
    if (provider.createPromoter(cluster) instanceof NodeSitePromoter promoter) {
      return confirmStoreSite(promoter);
    }
    List<Shard> shards = PostgresProvider.listShards(cluster.getConfig());
    if (shards.getFirst().listSites().size() < 2) {
      throw CommandException.forBadInput(
          "the topology has one site, whose databases need no confirmation");
    }
    Confirmation.confirmPrimary(site, yes);
    Epoch knownEpoch =
        new ControlRecovery(cluster, provider, site.getOther()).readNewestLoggedEpoch();
    List<Result> results =
        shards.stream()
            .gather(
                Gatherers.mapConcurrent(shards.size(), shard -> confirmShard(shard, knownEpoch)))
            .toList();
    results.forEach(
        result -> (result.writable() ? System.out : System.err).println(result.message()));
    return results.stream().allMatch(Result::writable) ? ExitStatus.DONE : ExitStatus.FAILED;
  }

  private int confirmStoreSite(NodeSitePromoter promoter) {
    Confirmation.confirmNoPromotion(site, yes);
    List<ShardCopy> shards = promoter.confirmPrimary(site).shards();
    long servingCount = shards.stream().filter(ShardCopy::serving).count();
    if (servingCount < shards.size()) {
      throw CommandException.forFailure(
          "only %d of the %d shards of site %s accept writes; they must be neither the standby, sealed nor fenced"
              .formatted(servingCount, shards.size(), site));
    }
    System.out.printf("Site %s accepts writes.%n", site);
    return ExitStatus.DONE;
  }

  private Result confirmShard(Shard shard, Epoch knownEpoch) {
    try (PrimaryConfirmation confirmation = new PrimaryConfirmation(shard)) {
      PrimaryConfirmation.Outcome outcome =
          confirmation.confirmPrimary(site, knownEpoch, PrimaryConfirmation.Evidence.OPERATOR);
      String message =
          switch (outcome) {
            case CONFIRMED -> "confirmed; it accepts writes";
            case ALREADY_WRITABLE -> "needs no confirmation";
            case NOT_SERVING ->
                "not confirmed: the database is the standby, is sealed, or is in no move";
          };
      return new Result(
          outcome != PrimaryConfirmation.Outcome.NOT_SERVING, shard.locateMessage(site, message));
    } catch (DatabaseException e) {
      return new Result(false, shard.locateMessage(site, "not confirmed: " + e.getMessage()));
    }
  }
}
