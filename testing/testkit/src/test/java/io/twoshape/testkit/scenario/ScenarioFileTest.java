package io.twoshape.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.epoch.Phase;
import io.twoshape.plan.input.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioFileTest {
  private static final Path SCENARIOS = Path.of("../../scenarios");
  private static final String HEADER =
      """
      name: test
      load: {writes_per_second: 10, reads_per_second: 40}
      """;

  @TempDir Path directory;

  @Test
  void everyShippedScenarioLoads() throws IOException {
    try (Stream<Path> files = Files.list(SCENARIOS)) {
      assertThat(files)
          .isNotEmpty()
          .allSatisfy(
              file -> assertThat(file).hasFileName(ScenarioFile.load(file).name() + ".yaml"));
    }
  }

  @Test
  void loadStartsAtTheRateOfALeadingRateStep() throws IOException {
    assertThat(
            loadScenario("rows: {count: 10}\nsteps: [{rate: 0.05}, {rate: 1}]")
                .getInitialRateFactor())
        .isEqualTo(0.05);
    assertThat(
            loadScenario("rows: {count: 10}\nsteps: [{wait: 1s}, {rate: 2}]")
                .getInitialRateFactor())
        .isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "dovetail-local",
    "postgres-local",
    "postgres-64-shards",
    "postgres-64-shards-stalls",
    "postgres-dovetail"
  })
  void mainJobHas21Cutovers(String name) {
    assertThat(ScenarioFile.load(SCENARIOS.resolve(name + ".yaml")).steps())
        .extracting(ScenarioStep::action)
        .filteredOn(
            action ->
                action instanceof Action.Cutover
                    || action instanceof Action.LaggedCutover
                    || action.equals(new Action.Advance(Phase.SITE_CUTOVER, false, false)))
        .hasSize(21);
  }

  @Test
  void repeatExpandsStepsWithTheirFaults() throws IOException {
    Scenario scenario =
        loadScenario(
            """
        rows: {count: 10}
        steps:
          - repeat: 3
            steps: [{wait: 1s, faults: [{kind: [kill, restore-disk], target: source-leader, at: seal}]}]
        """);

    assertThat(scenario.steps())
        .hasSize(3)
        .flatExtracting(ScenarioStep::faults)
        .hasSize(3)
        .allSatisfy(
            fault -> {
              assertThat(fault.kinds()).containsExactly(Fault.Kind.KILL, Fault.Kind.RESTORE_DISK);
              assertThat(fault.trigger()).isEqualTo(Fault.Trigger.SEAL);
            });
  }

  @Test
  void addressFileMayHaveByteOrderMarkCarriageReturnsAndBlankLines() throws IOException {
    Files.writeString(directory.resolve("addresses.txt"), "\ufeff1 Elm St\r\n\r\n2 Oak Ave");

    assertThat(
            loadScenario("rows: {count: 1, address_file: addresses.txt}\nsteps: [wait: 1s]")
                .rows()
                .addresses())
        .containsExactly("1 Elm St", "2 Oak Ave");
  }

  @Test
  void scalingMultipliesRatesAndRows() throws IOException {
    Scenario scaled = loadScenario("rows: {count: 1000}\nsteps: [wait: 1s]").scale(0.5, 0.1);

    assertThat(scaled.rows().count()).isEqualTo(100);
    assertThat(scaled.load().getRequestsPerSecond()).isEqualTo(25);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {wiat: 1s}                                             | a step has the keys [wiat]
      {wait: 1}                                              | must be a duration
      {wait: 1s, advance: expand}                            | 'advance'
      {switch: 1}                                            | the phase here is baseline
      {rollback: expand}                                     | cannot roll back from baseline to expand
      {await: purge}                                         | purge starts in phase contract
      {control_windows: 21}                                  | needs phase site-cutover
      {wake_stragglers: 1s}                                  | must alternate
      {stall: 0.15}                                          | not available on the row store
      {wait: 1s, faults: [{kind: kill}]}                     | missing key 'target'
      {wait: 1s, faults: [{kind: slow-link}]}                | slow-link needs
      {repeat: 9999, steps: [{repeat: 9999, steps: [rate: 1]}]} | more than 100000 steps
      """)
  void invalidStepIsRefusedWithItsLine(String step, String expectedMessage) {
    assertThatThrownBy(() -> loadScenario("rows: {count: 10}\nsteps:\n  - wait: 1s\n  - " + step))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("scenario.yaml:6: ", expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      postgres: {}                    | {kind: wipe, target: source-leader}   | 'wipe' is not available on PostgreSQL
      postgres: {}                    | {kind: kill, target: source-follower} | 'source-follower' is not available
      pause_limit: 1s                 | {kind: kill, target: router}          | 'router' is not available on the row store
      postgres: {servers_per_site: 9} | {kind: cut-link}                      | servers_per_site
      """)
  void whatTheDatabaseLacksIsRefused(String section, String fault, String expectedMessage) {
    assertThatThrownBy(
            () ->
                loadScenario(
                    "rows: {count: 10}\n%s\nsteps: [{wait: 1s, faults: [%s]}]"
                        .formatted(section, fault)))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void freezeIsRefusedOnlyDuringStalls() throws IOException {
    String body =
        """
        rows: {count: 10}
        postgres: {}
        steps: [stall: 0.15, stall: %s, {wait: 1s, faults: [{kind: freeze, target: router}]}]
        """;

    assertThat(loadScenario(body.formatted("0")).steps()).hasSize(3);
    assertThatThrownBy(() -> loadScenario(body.formatted("0.1")))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("would end a freeze early");
  }

  @Test
  void stalledScenarioDiffersOnlyInItsStalls() {
    Scenario stalled = ScenarioFile.load(SCENARIOS.resolve("postgres-64-shards-stalls.yaml"));
    Scenario plain = ScenarioFile.load(SCENARIOS.resolve("postgres-64-shards.yaml"));

    assertThat(stalled).usingRecursiveComparison().ignoringFields("name", "steps").isEqualTo(plain);
    assertThat(stalled.steps())
        .filteredOn(step -> !(step.action() instanceof Action.Stall))
        .isEqualTo(plain.steps());
  }

  private Scenario loadScenario(String body) throws IOException {
    return ScenarioFile.load(Files.writeString(directory.resolve("scenario.yaml"), HEADER + body));
  }
}
