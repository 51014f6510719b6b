package io.twoshape.cli.operator;

import io.twoshape.cli.ProgressBar;
import io.twoshape.core.driver.ByteSizes;
import io.twoshape.core.driver.DatabaseStatistics;
import io.twoshape.orchestrator.api.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Formats the table of {@code migrate status --shards}. */
final class ShardText {
  private static final String NO_VALUE = "-";
  private static final List<String> PROGRESS_HEADINGS =
      List.of("SHARD", "LAG", "TASK", "PROGRESS", "ETA");
  private static final List<String> DATABASE_HEADINGS =
      List.of("WRITES", "READS", "RETAINED WAL", "SLOT LOST AFTER");

  private ShardText() {}

  static String formatShards(Status status) {
    List<String> headings = new ArrayList<>(PROGRESS_HEADINGS);
    if (!status.databases().isEmpty()) {
      headings.addAll(DATABASE_HEADINGS);
    }
    TextTable table = new TextTable().addRow(headings.toArray());
    for (Status.ShardProgress shard : status.shardProgress()) {
      List<String> cells = new ArrayList<>(listProgressCells(shard));
      status.databases().stream()
          .filter(each -> each.site() == status.primarySite() && each.shard() == shard.shard())
          .forEach(database -> cells.addAll(listDatabaseCells(database)));
      table.addRow(cells.toArray());
    }
    return table.toString();
  }

  private static List<String> listProgressCells(Status.ShardProgress shard) {
    Status.Task task = shard.task();
    return List.of(
        Integer.toString(shard.shard()),
        formatValue(shard.lagMillis(), "%,d ms"::formatted),
        task == null ? NO_VALUE : task.name(),
        task == null ? NO_VALUE : ProgressBar.formatBar(task.progress().computeFraction()),
        formatValue(task == null ? null : task.progress().etaSeconds(), StatusText::formatSeconds));
  }

  private static List<String> listDatabaseCells(DatabaseStatistics database) {
    return List.of(
        formatValue(database.rowsWrittenPerSecond(), "%,d rows/s"::formatted),
        formatValue(database.rowsReadPerSecond(), "%,d rows/s"::formatted),
        formatValue(database.retainedWalBytes(), ByteSizes::formatBytes),
        formatValue(database.remainingWalSeconds(), StatusText::formatSeconds));
  }

  private static String formatValue(@Nullable Long value, LongFunction<String> format) {
    return value == null || value == Status.UNKNOWN ? NO_VALUE : format.apply(value);
  }
}
