package io.twoshape.cli.operator;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.PostgresProvider;
import io.twoshape.postgres.replication.SlotMover;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.term.Shard;
import io.twoshape.server.config.ClusterDirectory;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code twoshape migrate move-slot}. */
final class SlotMoveOptions {
  @Parameters(paramLabel = "SLOT", description = "The name of a logical replication slot.")
  String slotName = "";

  @Option(
      names = "--shard",
      paramLabel = "N",
      description = "The slot's shard. Required if the cluster has several.")
  @Nullable Integer shardIndex;

  @Option(
      names = "--position",
      paramLabel = "LSN",
      description =
          "The former primary's LSN up to which the consumer has processed the changes. Default: the LSN that it has confirmed.")
  @Nullable String position;

  /** Prints only the new position to the standard output, so that a script can use it. */
  void moveSlot(DirectoryOption directory) throws InterruptedException {
    if (position != null && !position.matches("\\p{XDigit}{1,8}/\\p{XDigit}{1,8}")) {
      throw CommandException.forBadInput(
          "--position is '%s'; expected an LSN such as 16/B374D848".formatted(position));
    }
    Shard shard =
        selectShard(
            PostgresProvider.listShards(ClusterDirectory.open(directory.getPath()).getConfig()));
    Epoch epoch = new ControlSession(directory.getPath()).getClient().getEpochRecord();
    try (SlotMover mover = new SlotMover(shard, epoch, slotName)) {
      SlotMover.Result result = mover.moveSlot(Optional.ofNullable(position));
      System.err.println(
          shard.locateMessage(
              epoch.primarySite(),
              "slot %s is here now; replace its consumer's stored position with this LSN"
                  .formatted(slotName)));
      if (!result.isFormerSiteReached()) {
        System.err.printf(
            "Site %s did not answer. If it returns, drop the slot there.%n",
            epoch.primarySite().getOther());
      }
      System.out.println(result.lsn());
    } catch (DatabaseException e) {
      throw CommandException.forFailure("shard " + shard.index() + ": " + e.getMessage());
    }
  }

  private Shard selectShard(List<Shard> shards) {
    if (shardIndex == null ? shards.size() != 1 : shardIndex < 0 || shardIndex >= shards.size()) {
      throw CommandException.forBadInput(
          "--shard is %s; expected 0 to %d"
              .formatted(shardIndex == null ? "missing" : shardIndex, shards.size() - 1));
    }
    return shards.get(shardIndex == null ? 0 : shardIndex);
  }
}
