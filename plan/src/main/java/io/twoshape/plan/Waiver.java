package io.twoshape.plan;

import io.twoshape.plan.input.YamlNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a plan's {@code waive} list. The database's driver defines the checks.
 *
 * @param object null to waive the check for every object
 */
public record Waiver(YamlNode check, @Nullable String object) {
  /** Reads only the waivers of a plan, which compiles none of its expressions. */
  public static List<Waiver> parseText(String fileName, String planText) {
    return parseList(YamlNode.parse(fileName, planText));
  }

  static List<Waiver> parseList(YamlNode plan) {
    return plan.getList("waive").stream()
        .map(entry -> entry.allowKeys("check", "object"))
        .map(
            entry ->
                new Waiver(
                    entry.get("check"), entry.find("object").map(YamlNode::asText).orElse(null)))
        .toList();
  }

  public boolean matches(String checkId, String objectName) {
    return check.asText().equals(checkId) && (object == null || object.equals(objectName));
  }
}
