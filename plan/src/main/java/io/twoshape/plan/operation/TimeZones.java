package io.twoshape.plan.operation;

import com.google.common.hash.Hashing;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableExpr;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.List;

/**
 * The parts of the JDK's time zone database on which expressions depend.
 *
 * @param arguments the expressions that may name a zone
 */
record TimeZones(List<CelExpr> arguments) {
  static TimeZones findIn(List<CelExpr> trees) {
    return new TimeZones(
        trees.stream()
            .flatMap(tree -> CelNavigableExpr.fromExpr(tree).allNodes())
            .map(node -> node.expr().callOrDefault())
            .filter(call -> CelCorrections.isTimeAccessor(call.function()))
            .flatMap(call -> call.args().stream())
            .filter(argument -> !getLiteral(argument).matches("UTC|[+-]?\\d+:\\d+"))
            .toList());
  }

  /** Returns a checksum of this process's rules for these zones, or 0 if there are no zones. */
  long computeChecksum() {
    return arguments.stream()
        .map(argument -> describeRules(getLiteral(argument)))
        .mapToLong(text -> Hashing.sha256().hashString(text, StandardCharsets.UTF_8).asLong())
        .sum();
  }

  /** A computed name may be any zone's, so the whole database counts. */
  private static String describeRules(String zone) {
    if (!ZoneId.getAvailableZoneIds().contains(zone)) {
      return CelVersions.TIME_ZONE_DATABASE;
    }
    ZoneRules rules = ZoneId.of(zone).getRules();
    return rules + " " + rules.getTransitions() + rules.getTransitionRules();
  }

  /** Returns empty text for any expression but a string literal. */
  private static String getLiteral(CelExpr expression) {
    CelConstant constant = expression.constantOrDefault();
    return constant.getKind() == CelConstant.Kind.STRING_VALUE ? constant.stringValue() : "";
  }
}
