package io.twoshape.orchestrator.api;

import io.twoshape.core.driver.Gate;
import java.util.List;
import java.util.Optional;

/** A transition, such as "advance to read-flip", which runs once all its gates are open. */
public record GatedStep(String description, List<Gate> gates) {
  /** Returns the name and reason of the first closed gate. */
  public Optional<String> findBlocker() {
    return gates.stream().filter(gate -> !gate.open()).findFirst().map(Gate::formatReason);
  }
}
