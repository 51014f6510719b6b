package io.twoshape.orchestrator;

import io.twoshape.core.driver.Gate;
import java.util.ArrayList;
import java.util.List;

/**
 * The gates of one step, in order, each with what it waits for. {@link Gate} itself is part of the
 * operator API, which shows only whether a gate is open.
 */
final class GateList {
  enum State {
    OPEN,
    WAITING,
    /** Background work may have to open the gate, so a pause of that work can keep it closed. */
    WAITING_FOR_WORK
  }

  private record Entry(Gate gate, State state) {}

  private final List<Entry> entries = new ArrayList<>();

  void addGate(Gate gate) {
    entries.add(new Entry(gate, gate.open() ? State.OPEN : State.WAITING));
  }

  void addWorkGate(Gate gate) {
    entries.add(new Entry(gate, gate.open() ? State.OPEN : State.WAITING_FOR_WORK));
  }

  boolean containsState(State state) {
    return entries.stream().anyMatch(entry -> entry.state() == state);
  }

  List<Gate> listGates() {
    return entries.stream().map(Entry::gate).toList();
  }
}
