package io.twoshape.postgres.shape;

import io.twoshape.plan.operation.Direction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The names of a table's columns from contract until cleanup.
 *
 * @param byStoredName in the order of the renames
 * @param withheld the name until cleanup of each column that cannot have its final name yet, by
 *     that final name
 */
record ContractedNames(Map<String, String> byStoredName, Map<String, String> withheld) {
  /** A column gets no name of the old shape before cleanup, because a straggler may use it. */
  static ContractedNames create(ShapeLayout layout) {
    List<String> oldNames =
        DependentReplacement.needsFinalNames(layout.plan())
            ? List.of()
            : layout.listColumnNames(Direction.UP);
    Map<String, String> names = new RetiredColumns(layout).mapContractedNames();
    Map<String, String> withheld = new LinkedHashMap<>();
    layout
        .mapTargetNames()
        .forEach(
            (storedName, name) -> {
              if (oldNames.contains(name)) {
                withheld.put(name, names.computeIfAbsent(storedName, _ -> storedName));
              } else {
                names.put(storedName, name);
              }
            });
    return new ContractedNames(names, withheld);
  }

  String getContractedName(String finalName) {
    return withheld.getOrDefault(finalName, finalName);
  }
}
