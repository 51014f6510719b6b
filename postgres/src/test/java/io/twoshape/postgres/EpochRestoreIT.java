package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.RestoreFixture.Backup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Restores each site, and the control log, from every earlier epoch of a history into every later
 * one. A case ends with the uninterrupted run's schema and rows, if need be after the printed
 * remedy.
 */
@Execution(ExecutionMode.CONCURRENT)
final class EpochRestoreIT {
  private static final String TABLES =
      """
      CREATE TABLE t (id int PRIMARY KEY, weight numeric(12, 3) NOT NULL); CREATE INDEX ON t (weight);
      CREATE TABLE u (LIKE t INCLUDING INDEXES);
      INSERT INTO t VALUES (1, 2), (2, 0.5); INSERT INTO u TABLE t
      """;

  private static final Pattern BACKUP_REMEDY =
      Pattern.compile("restore a backup (?:of this site )?from epoch (\\d+) or later");

  enum History {
    /** A view, and a column that keeps its name. */
    CONTRACT,
    /** A discard, and then another table's migration without a view. */
    DISCARD,
    /** A second attempt after a rollback. */
    AMENDMENT,
    MOVE
  }

  @ParameterizedTest
  @EnumSource
  void restoreEndsAsTheUninterruptedRunDoes(History history) throws Exception {
    try (RestoreFixture fixture = new RestoreFixture()) {
      fixture.shard.createTables(TABLES);
      runHistory(fixture, history);
      for (Backup later : fixture.backups) {
        for (Backup earlier : fixture.backups.subList(0, fixture.backups.indexOf(later))) {
          for (Site site : later.templates().keySet()) {
            if (earlier.templates().containsKey(site)) {
              restoreSite(fixture, site, earlier, later);
            }
          }
        }
        restoreControlLog(fixture, later);
      }
    }
  }

  private static void runHistory(RestoreFixture fixture, History history) throws Exception {
    DrivenShard shard = fixture.shard;
    List<Runnable> steps = new ArrayList<>();
    // The first backup precedes the conversion.
    shard.setPaused(history != History.MOVE);
    Runnable dualShape =
        () -> {
          shard.setPaused(false);
          shard.advanceTo(Phase.DUAL_SHAPE);
        };
    Runnable contract =
        () -> {
          shard.advanceTo(Phase.SITE_CUTOVER);
          assertThat(shard.fenceLoss()).isZero();
          shard.takeStep(new Transition.Advance(false));
        };
    switch (history) {
      case CONTRACT ->
          steps.addAll(
              List.of(
                  () -> shard.startMigration(formatPlan("t", "weight", "")),
                  dualShape,
                  () -> shard.advanceTo(Phase.SITE_CUTOVER),
                  () -> shard.takeStep(new Transition.DisableOldShape()),
                  contract,
                  shard::finishPurge,
                  shard::cleanUp));
      case DISCARD ->
          steps.addAll(
              List.of(
                  () -> shard.startMigration(formatPlan("t", "grams", "")),
                  dualShape,
                  () -> shard.rollBackTo(Phase.BASELINE),
                  () -> shard.takeStep(new Transition.Discard(null)),
                  shard::finishPurge,
                  () -> {
                    shard.startMigration(formatPlan("u", "grams", "access: table,"));
                    dualShape.run();
                  },
                  () -> {
                    contract.run();
                    shard.finishPurge();
                  }));
      case AMENDMENT ->
          steps.addAll(
              List.of(
                  () -> shard.startMigration(formatPlan("t", "grams", "").replace("1000", "100")),
                  dualShape,
                  () -> {
                    shard.rollBackTo(Phase.EXPAND);
                    shard.amendPlan(formatPlan("t", "grams", ""));
                    shard.awaitGates(new Transition.Advance(false));
                  },
                  dualShape,
                  contract));
      case MOVE ->
          steps.addAll(
              List.of(
                  () -> {
                    shard.startMigration(formatPlan("t", "grams", "target_site: b,"));
                    shard.advanceTo(Phase.READ_FLIP);
                  },
                  () -> shard.advanceTo(Phase.SITE_CUTOVER),
                  () -> {
                    contract.run();
                    shard.finishPurge();
                  }));
    }
    for (Runnable step : steps) {
      step.run();
      if (shard.getEpoch().replicating()) {
        shard.awaitEpoch(shard.getEpoch().primarySite().getOther());
      }
      fixture.takeBackup();
    }
  }

  private static String formatPlan(String table, String column, String options) {
    return """
        {name: grams, table: %1$s, from: v1, to: v2, %3$s operations: [transform: {columns: [weight],
          into: [{name: %2$s, sql_type: bigint, nullable: false}], sql_up: {%2$s: weight * 1000}, sql_down: {weight: %2$s / 1000.0}}]}
        """
        .formatted(table, column, options);
  }

  private static void restoreSite(RestoreFixture fixture, Site site, Backup earlier, Backup later) {
    DrivenShard shard = fixture.shard;
    Site primary = later.epoch().primarySite();
    String description =
        "site %s from epoch %s into epoch %s"
            .formatted(site, earlier.epoch().number(), later.epoch().number());
    startDriver(fixture, later.epoch(), site, earlier, later);
    shard.waitUntil(() -> shard.hasEpoch(primary) || findRefusal(shard) != null);
    String refusal = findRefusal(shard);
    if (refusal != null) {
      Matcher remedy = BACKUP_REMEDY.matcher(refusal);
      if (remedy.find()) {
        long number = Long.parseLong(remedy.group(1));
        Backup advised =
            fixture.backups.stream()
                .filter(backup -> backup.epoch().number() >= number)
                .findFirst()
                .orElseThrow();
        assertThat(number)
            .as(description)
            .isGreaterThan(earlier.epoch().number())
            .isLessThanOrEqualTo(later.epoch().number());
        // Any backup before the later one has a case of its own.
        if (advised.equals(later)) {
          restoreSite(fixture, site, later, later);
        }
        return;
      }
      fixture.runPrintedStatement(site, "old copy");
    }
    shard.awaitEpoch(primary);

    Backup expected = later;
    if (later.epoch().tables().stream().anyMatch(Table::isRolledBack)) {
      // Nothing converts the rows of a shape that was rolled back.
      expected = fixture.backups.get(fixture.backups.indexOf(later) + 1);
      shard.commitEpoch(expected.epoch());
      shard.awaitEpoch(primary);
    }
    awaitContents(fixture, primary, expected, description);

    if (later.epoch().replicating() && !Transitions.isMigrating(later.epoch())) {
      // A dump has no slot, so the standby needs a new copy.
      fixture.awaitProblem("migrate recopy");
      fixture.move.recopyStandby(true);
      shard.awaitEpoch(primary.getOther());
      awaitContents(fixture, primary.getOther(), expected, description);
    }
  }

  /** The databases refuse each earlier epoch, and have the one that a recovery must adopt. */
  private static void restoreControlLog(RestoreFixture fixture, Backup later) {
    DrivenShard shard = fixture.shard;
    Site primary = later.epoch().primarySite();
    for (Backup earlier : fixture.backups.subList(0, fixture.backups.indexOf(later))) {
      startDriver(fixture, earlier.epoch(), primary, later, later);
      assertThat(fixture.awaitProblem("the control log ends at epoch " + earlier.epoch().number()))
          .contains("recover-control --lost-site " + primary.getOther());
      Epoch adopted =
          PostgresProvider.readDatabaseEpoch(shard.shard, primary).orElseThrow().lastInstalled();
      assertThat(adopted).isEqualTo(later.epoch());

      shard.commitEpoch(adopted);
      shard.startNextTerm();
      shard.awaitEpoch(primary);
      assertThat(shard.queryAsAdmin(primary, "SELECT max(number) FROM twoshape.epochs"))
          .containsExactly(Long.toString(later.epoch().number()));
    }
  }

  /** Restores {@code site} from {@code own}, and any other site from {@code other}. */
  private static void startDriver(
      RestoreFixture fixture, Epoch logged, Site site, Backup own, Backup other) {
    fixture.shard.endTerm();
    other
        .templates()
        .keySet()
        .forEach(each -> fixture.restoreBackup(each, each == site ? own : other));
    fixture.shard.commitEpoch(logged);
    fixture.shard.startNextTerm();
  }

  private static String findRefusal(DrivenShard shard) {
    return shard.listProblems().stream()
        .filter(problem -> problem.contains("old copy"))
        .findFirst()
        .orElse(null);
  }

  /** Background work builds the indexes, and adds the standby's unvalidated constraints. */
  private static void awaitContents(
      RestoreFixture fixture, Site site, Backup expected, String description) {
    await()
        .atMost(Duration.ofSeconds(90))
        .pollDelay(Duration.ZERO)
        .pollInSameThread()
        .untilAsserted(
            () ->
                assertThat(fixture.readContents(site))
                    .as(description)
                    .isEqualTo(expected.contents()));
  }
}
