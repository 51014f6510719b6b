package io.twoshape.cli.rows;

import io.twoshape.cli.CommandException;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.input.Suggestions;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --table} option of the commands that read or write rows. */
final class TableOption {
  @Option(
      names = "--table",
      paramLabel = "NAME",
      description = "Required if the cluster has several tables.")
  @Nullable String name;

  /** Returns the named table of {@code epoch}, or its only one. */
  Table selectTable(Epoch epoch) {
    List<String> names = epoch.tables().stream().map(Table::name).toList();
    if (name == null && names.size() != 1) {
      throw CommandException.forBadInput(
          "--table is required; the cluster has tables " + String.join(", ", names));
    }
    if (name != null && !names.contains(name)) {
      throw CommandException.forBadInput(Suggestions.describeUnknown("table", name, names));
    }
    return epoch.tables().get(name == null ? 0 : names.indexOf(name));
  }
}
