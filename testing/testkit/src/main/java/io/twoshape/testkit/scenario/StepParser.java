package io.twoshape.testkit.scenario;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.WorkPriority;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.plan.input.YamlNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Parses {@code steps} into a flat list. It follows the phase, so that a step that cannot run is
 * refused before a cluster starts.
 */
final class StepParser {
  private static final int STEP_COUNT_MAX = 100_000;
  private static final int REPEAT_DEPTH_MAX = 5;
  private static final Map<String, List<String>> OPTIONS_BY_ACTION =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("wait", List.of()),
              Map.entry("baseline", List.of()),
              Map.entry("advance", List.of("force", "accept_loss")),
              Map.entry("rollback", List.of("force")),
              Map.entry("await", List.of("share")),
              Map.entry("switch", List.of("interval")),
              Map.entry("lagged_switch", List.of("hold")),
              Map.entry("control_windows", List.of("interval")),
              Map.entry("cold_restart", List.of()),
              Map.entry("stall", List.of("burst_min", "burst_max")),
              Map.entry("audit", List.of()),
              Map.entry("command", List.of()),
              Map.entry("throttle", List.of()),
              Map.entry("prioritize", List.of()),
              Map.entry("roll_out", List.of("over")),
              Map.entry("freeze_stragglers", List.of()),
              Map.entry("wake_stragglers", List.of()),
              Map.entry("replace_clients", List.of()),
              Map.entry("rate", List.of())));

  private enum ShapeName {
    V1,
    V2
  }

  private enum CommandName {
    PAUSE,
    RESUME,
    VERIFY,
    DETACH,
    CLEANUP
  }

  private final FaultParser faultParser;
  private final boolean usesPostgres;
  private final List<ScenarioStep> steps = new ArrayList<>();
  private Phase phase = Phase.BASELINE;
  private boolean stragglersFrozen;
  private boolean stalling;

  StepParser(FaultParser faultParser, boolean usesPostgres) {
    this.usesPostgres = usesPostgres;
    this.faultParser = faultParser;
  }

  List<ScenarioStep> parseSteps(YamlNode list) {
    addSteps(list, 0);
    return List.copyOf(steps);
  }

  private void addSteps(YamlNode list, int depth) {
    if (list.asList().isEmpty() || depth > REPEAT_DEPTH_MAX) {
      throw list.createError(
          "'steps' must hold a step, in at most " + REPEAT_DEPTH_MAX + " levels of 'repeat'");
    }
    for (YamlNode node : list.asList()) {
      if (node.getKeys().contains("repeat")) {
        int count = node.allowKeys("repeat", "steps").get("repeat").asInt(1, STEP_COUNT_MAX);
        for (int i = 0; i < count; i++) {
          addSteps(node.get("steps"), depth + 1);
        }
      } else {
        addStep(node);
      }
      if (steps.size() > STEP_COUNT_MAX) {
        throw node.createError("the scenario expands to more than " + STEP_COUNT_MAX + " steps");
      }
    }
  }

  private void addStep(YamlNode node) {
    String key = findActionKey(node);
    String note = node.getText("note", "");
    List<Fault> faults = node.getList("faults").stream().map(faultParser::parseFault).toList();
    if ((stalling || key.equals("stall"))
        && faults.stream().anyMatch(fault -> fault.kinds().contains(Fault.Kind.FREEZE))) {
      throw node.createError("the next stall would end a freeze early; put 'stall: 0' before it");
    }
    if (!key.equals("switch")) {
      steps.add(
          new ScenarioStep(
              key + " " + node.get(key).asText(), note, parseAction(key, node), faults));
      return;
    }
    Action interval = new Action.Wait(node.getDuration("interval", Duration.ofSeconds(1)), false);
    int count = node.get(key).asInt(1, STEP_COUNT_MAX);
    for (int i = 0; i < count; i++) {
      followCutover(node);
      steps.add(
          new ScenarioStep(
              "switch " + (i + 1) + "/" + count, i == 0 ? note : "", new Action.Cutover(), faults));
      steps.add(
          new ScenarioStep("wait " + node.getText("interval", "1s"), "", interval, List.of()));
    }
  }

  private static String findActionKey(YamlNode node) {
    for (String key : node.getKeys()) {
      List<String> options = OPTIONS_BY_ACTION.get(key);
      if (options != null) {
        node.allowKeys(
            Stream.concat(Stream.of(key, "note", "faults"), options.stream())
                .toArray(String[]::new));
        return key;
      }
    }
    throw node.createError(
        "a step has the keys %s; it needs 'repeat' or one of %s"
            .formatted(node.getKeys(), OPTIONS_BY_ACTION.keySet()));
  }

  private Action parseAction(String key, YamlNode node) {
    YamlNode value = node.get(key);
    return switch (key) {
      case "wait", "baseline" -> new Action.Wait(value.asDuration(), key.equals("baseline"));
      case "advance" ->
          new Action.Advance(
              followPhase(value, 1),
              node.getBoolean("force", false),
              node.getBoolean("accept_loss", false));
      case "rollback" ->
          new Action.Rollback(followPhase(value, -1), node.getBoolean("force", false));
      case "await" -> new Action.Await(parseTask(value), node.getDouble("share", 1, 0, 1));
      case "lagged_switch" -> {
        followCutover(node);
        yield new Action.LaggedCutover(
            value.asDuration(), node.getDuration("hold", Duration.ofSeconds(1)));
      }
      case "control_windows" -> {
        if (phase != Phase.SITE_CUTOVER || node.find("faults").isPresent()) {
          throw node.createError(
              "control_windows needs phase site-cutover and no faults; the phase here is " + phase);
        }
        yield new Action.ControlWindows(
            value.asInt(1, STEP_COUNT_MAX), node.getDuration("interval", Duration.ofSeconds(1)));
      }
      case "cold_restart" -> new Action.RestartSite(value.asEnum(Site.class));
      case "stall" -> parseStall(node);
      case "audit" ->
          new Action.Audit(value.asEnum(ShapeName.class).name().toLowerCase(Locale.ROOT));
      case "command" -> new Action.RunCommand(parseCommand(value));
      case "throttle" ->
          new Action.RunCommand(new Command.Throttle(value.asLong(0, Integer.MAX_VALUE)));
      case "prioritize" ->
          new Action.RunCommand(new Command.Prioritize(value.asEnum(WorkPriority.class)));
      case "roll_out" ->
          new Action.RollOut(value.asDouble(0, 1), node.getDuration("over", Duration.ZERO));
      case "freeze_stragglers" -> {
        followStragglers(node, true);
        yield new Action.FreezeStragglers(value.asDouble(0, 0.5));
      }
      case "wake_stragglers" -> {
        followStragglers(node, false);
        yield new Action.WakeStragglers(value.asDuration());
      }
      case "replace_clients" -> new Action.ReplaceClients(value.asDouble(0, 1));
      case "rate" -> new Action.SetRate(value.asDouble(0, 1000));
      default -> throw new IllegalStateException("no parser for action " + key);
    };
  }

  private Action.Stall parseStall(YamlNode node) {
    if (!usesPostgres) {
      throw node.createError("'stall' is not available on the row store");
    }
    Duration burstMax = node.getDuration("burst_max", Duration.ofMillis(300));
    Duration burstMin = node.getDuration("burst_min", burstMax);
    if (burstMax.toMillis() == 0 || burstMin.compareTo(burstMax) > 0) {
      throw node.createError("'burst_max' must be at least 1ms, and at least 'burst_min'");
    }
    double share = node.get("stall").asDouble(0, 0.9);
    stalling = share > 0;
    return new Action.Stall(share, burstMin, burstMax);
  }

  private static Command parseCommand(YamlNode value) {
    return switch (value.asEnum(CommandName.class)) {
      case PAUSE -> new Command.Pause();
      case RESUME -> new Command.Resume();
      case VERIFY -> new Command.Verify();
      case DETACH -> new Command.Detach();
      case CLEANUP -> new Command.Cleanup(null);
    };
  }

  private Action.Task parseTask(YamlNode value) {
    Action.Task task = value.asEnum(Action.Task.class);
    Phase firstPhase =
        switch (task) {
          case COPY -> Phase.EXPAND;
          case BACKFILL, VERIFICATION -> Phase.BACKFILL;
          case PURGE -> Phase.CONTRACT;
        };
    if (phase.compareTo(firstPhase) < 0) {
      throw value.createError(
          "%s starts in phase %s, but the phase here is %s"
              .formatted(value.asText(), firstPhase, phase));
    }
    return task;
  }

  private Phase followPhase(YamlNode value, int direction) {
    Phase next = value.asEnum(Phase.class);
    if (phase == Phase.CONTRACT || Integer.signum(next.compareTo(phase)) != direction) {
      throw value.createError(
          "cannot %s from %s to %s"
              .formatted(direction > 0 ? "advance" : "roll back", phase, next));
    }
    phase = next;
    return next;
  }

  private void followCutover(YamlNode node) {
    if (phase != Phase.READ_FLIP && phase != Phase.SITE_CUTOVER) {
      throw node.createError(
          "a cutover needs phase read-flip or site-cutover, but the phase here is " + phase);
    }
    phase = phase == Phase.READ_FLIP ? Phase.SITE_CUTOVER : Phase.READ_FLIP;
  }

  private void followStragglers(YamlNode node, boolean frozen) {
    if (stragglersFrozen == frozen) {
      throw node.createError("freeze_stragglers and wake_stragglers must alternate, in that order");
    }
    stragglersFrozen = frozen;
  }
}
