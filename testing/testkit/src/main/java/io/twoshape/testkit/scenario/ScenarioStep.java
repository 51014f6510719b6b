package io.twoshape.testkit.scenario;

import java.util.List;

/**
 * One action and the faults that accompany it.
 *
 * @param name labels the step in progress output and reports
 * @param note is printed when the step starts; may be empty
 */
public record ScenarioStep(String name, String note, Action action, List<Fault> faults) {}
