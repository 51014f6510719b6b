package io.twoshape.plan;

import io.twoshape.plan.input.YamlNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Splits a plan file into one document per table, each of which has the keys of a one-table plan.
 */
final class PlanDocuments {
  private static final List<String> PLAN_KEYS =
      List.of("name", "target_site", "translator_versions", "waive");

  /** At the top level of a plan with 'tables', each of these is a default for every table. */
  private static final List<String> DEFAULT_KEYS = List.of("from", "to", "access");

  private static final List<String> TABLE_KEYS =
      joinKeys(List.of("table", "operations"), TableDeclarations.KEYS);

  private PlanDocuments() {}

  static List<YamlNode> splitDocument(YamlNode root) {
    List<String> inheritedKeys = joinKeys(PLAN_KEYS, DEFAULT_KEYS);
    allowKeys(root, joinKeys(inheritedKeys, joinKeys(TABLE_KEYS, List.of("tables"))));
    if (!root.getKeys().contains("tables")) {
      return List.of(root);
    }
    for (String key : TABLE_KEYS) {
      if (root.getKeys().contains(key)) {
        throw root.get(key)
            .createError("in a plan with 'tables', '" + key + "' belongs in an item of that list");
      }
    }
    if (root.getList("tables").isEmpty()) {
      throw root.get("tables").createError("'tables' requires at least one table");
    }
    Set<String> names = new HashSet<>();
    for (YamlNode item : root.getList("tables")) {
      allowKeys(item, joinKeys(TABLE_KEYS, DEFAULT_KEYS));
      String name = Names.parse(item.get("table"));
      if (!names.add(name)) {
        throw item.get("table").createError("table " + name + " is listed twice");
      }
      if (item.getList("operations").isEmpty()) {
        throw item.createError("table " + name + " requires 'operations'");
      }
    }
    return root.getList("tables").stream()
        .map(item -> item.withDefaults(root, inheritedKeys))
        .toList();
  }

  private static void allowKeys(YamlNode node, List<String> keys) {
    var _ = node.allowKeys(keys.toArray(String[]::new));
  }

  private static List<String> joinKeys(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
