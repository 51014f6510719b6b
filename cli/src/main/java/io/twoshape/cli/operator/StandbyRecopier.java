package io.twoshape.cli.operator;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.postgres.PostgresProvider;
import io.twoshape.postgres.replication.StandbyReset;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.term.Shard;
import io.twoshape.server.config.ClusterDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import picocli.CommandLine.Option;

/** {@code twoshape migrate recopy}. */
final class StandbyRecopier {
  @Option(
      names = "--shard",
      paramLabel = "N",
      split = ",",
      description = "Copy these shards again, even if their copies are not abandoned.")
  List<Integer> shardIndexes = new ArrayList<>();

  @Option(
      names = "--accept-loss",
      description = "Empty a standby although it may have commits that its primary has lost.")
  boolean acceptLoss;

  @Option(
      names = {"-y", "--yes"},
      description = "Skip the confirmation.")
  boolean yes;

  void recopyShards(DirectoryOption directory) {
    List<Shard> shards =
        PostgresProvider.listShards(ClusterDirectory.open(directory.getPath()).getConfig());
    for (int index : shardIndexes) {
      if (index < 0 || index >= shards.size()) {
        throw CommandException.forBadInput(
            "--shard is %d; expected 0 to %d".formatted(index, shards.size() - 1));
      }
    }
    ControlSession session = new ControlSession(directory.getPath());
    Epoch epoch = session.getClient().getEpochRecord();
    if (!epoch.replicating()) {
      emptyFencedSite(epoch.promotions().ids().isEmpty() ? List.of() : shards, epoch);
      return;
    }

    List<Shard> selectedShards =
        selectShards(shards, epoch, reset -> !shardIndexes.isEmpty() || reset.isAbandoned());
    if (selectedShards.isEmpty()) {
      System.out.println("No copy is abandoned. To copy a shard again anyway, pass --shard.");
    } else {
      emptyDatabases(selectedShards, epoch, "emptied; its new copy starts");
    }
    session.runCommand(new Command.Verify());
  }

  /** A promotion has ended its move, so only the next plan copies to the lost site. */
  private void emptyFencedSite(List<Shard> shards, Epoch epoch) {
    List<Shard> fencedShards = selectShards(shards, epoch, StandbyReset::isFenced);
    if (fencedShards.isEmpty()) {
      throw CommandException.forFailure("no site move is in progress, so there is no standby");
    }
    emptyDatabases(fencedShards, epoch, "emptied");
    System.out.printf(
        "The next plan with target_site: %s copies the rows there.%n",
        epoch.primarySite().getOther());
  }

  private void emptyDatabases(List<Shard> shards, Epoch epoch, String message) {
    Site site = epoch.primarySite().getOther();
    Confirmation.confirmRecopy(
        shards.stream().map(shard -> shard.getUrl(site).toString()).toList(), yes);
    for (Shard shard : shards) {
      runOnShard(shard, site, reset -> reset.resetDatabase(epoch, acceptLoss));
      System.out.println(shard.locateMessage(site, message));
    }
  }

  /** Checks every shard before any is changed. */
  private List<Shard> selectShards(
      List<Shard> shards, Epoch epoch, Predicate<StandbyReset> needsReset) {
    List<Shard> selectedShards = new ArrayList<>();
    for (Shard shard : shards) {
      if (!shardIndexes.isEmpty() && !shardIndexes.contains(shard.index())) {
        continue;
      }
      runOnShard(
          shard,
          epoch.primarySite().getOther(),
          reset -> {
            if (needsReset.test(reset)) {
              reset.requireResettable(epoch, acceptLoss);
              selectedShards.add(shard);
            }
          });
    }
    return selectedShards;
  }

  private static void runOnShard(Shard shard, Site standby, Consumer<StandbyReset> action) {
    try (StandbyReset reset = new StandbyReset(shard, standby)) {
      action.accept(reset);
    } catch (DatabaseException e) {
      throw CommandException.forFailure(shard.locateMessage(standby, e.getMessage()));
    }
  }
}
