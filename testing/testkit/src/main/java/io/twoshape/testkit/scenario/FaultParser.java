package io.twoshape.testkit.scenario;

import io.twoshape.plan.input.YamlNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** Parses the items of a step's {@code faults} list. */
final class FaultParser {
  private final int shardCount;
  private final Scenario.Link link;
  private final boolean usesPostgres;

  FaultParser(int shardCount, Scenario.Link link, boolean usesPostgres) {
    this.usesPostgres = usesPostgres;
    this.shardCount = shardCount;
    this.link = link;
  }

  Fault parseFault(YamlNode node) {
    node.allowKeys(
        "kind",
        "target",
        "shard",
        "at",
        "delay",
        "duration",
        "round_trip",
        "replication_mbit_per_second");
    List<Fault.Kind> kinds =
        parseChoices(
            node.get("kind"), Fault.Kind.class, kind -> !usesPostgres || kind.worksOnPostgres());
    Scenario.Link slowLink = ScenarioFile.parseLink(node, link);
    if (kinds.contains(Fault.Kind.SLOW_LINK) && slowLink.equals(link)) {
      throw node.createError(
          "slow-link needs a round_trip or a replication_mbit_per_second that differs from the link's");
    }
    return new Fault(
        kinds,
        kinds.stream().anyMatch(Fault.Kind::needsTarget)
            ? parseChoices(
                node.get("target"), Fault.Target.class, target -> target.existsOn(usesPostgres))
            : List.of(),
        node.find("shard").map(shard -> shard.asInt(0, shardCount - 1)).orElse(null),
        node.getEnum("at", Fault.Trigger.STEP_START),
        node.getDuration("delay", Duration.ZERO),
        node.getDuration("duration", Duration.ofSeconds(2)),
        slowLink);
  }

  private <E extends Enum<E>> List<E> parseChoices(
      YamlNode node, Class<E> type, Predicate<E> isSupported) {
    List<YamlNode> items = node.isList() ? node.asList() : List.of(node);
    if (items.isEmpty()) {
      throw node.createError("the list of choices is empty");
    }
    for (YamlNode item : items) {
      if (!isSupported.test(item.asEnum(type))) {
        throw item.createError(
            "'%s' is not available on %s"
                .formatted(item.asText(), usesPostgres ? "PostgreSQL" : "the row store"));
      }
    }
    return items.stream().map(item -> item.asEnum(type)).toList();
  }
}
