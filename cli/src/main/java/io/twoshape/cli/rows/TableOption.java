package io.twoshape.cli.rows;

import io.twoshape.cli.CommandException;
import io.twoshape.core.schema.Shape;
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

  /** Returns the named table of {@code tables}, or the only one. */
  Table selectTable(List<Table> tables) {
    List<String> names = tables.stream().map(Table::name).toList();
    if (name == null && names.size() != 1) {
      throw CommandException.forBadInput(
          "--table is required; the cluster has tables " + String.join(", ", names));
    }
    if (name != null && !names.contains(name)) {
      throw CommandException.forBadInput(Suggestions.describeUnknown("table", name, names));
    }
    return tables.get(name == null ? 0 : names.indexOf(name));
  }

  /** Returns the shape that {@code --shape} names. {@code kind} is "readable" or "writable". */
  static Shape selectShape(String kind, String name, List<Shape> shapes) {
    List<String> names = shapes.stream().map(Shape::name).toList();
    if (!names.contains(name)) {
      throw CommandException.forBadInput(
          "--shape %s is not %s; the %s shapes are: %s"
              .formatted(name, kind, kind, String.join(", ", names)));
    }
    return shapes.get(names.indexOf(name));
  }
}
