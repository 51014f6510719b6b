package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.epoch.Phase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that uses a new column's default before the stored column has one. */
final class DefaultAssignmentIT extends ShapeFixture {
  private static final String PARENTS =
      "CREATE TABLE parents (id bigint PRIMARY KEY); INSERT INTO parents VALUES (0), (1), (2);";

  DefaultAssignmentIT() throws Exception {}

  @Test
  void defaultOfADroppedColumnThatAcceptsNoValueIsRefused() {
    shard.createTables(
        "CREATE TABLE t (id int PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY)");
    assertThatThrownBy(
            () -> shard.inspectPlan(HEADER + "  - drop_column: {column: number, default: 0}"))
        .hasMessageContaining("'keep_default: true'");
    assertThat(
            describePlanBlockers(HEADER + "  - drop_column: {column: number, keep_default: true}"))
        .isEmpty();
  }

  @Test
  void updateToDefaultNeedsNoView() {
    migrateTo(
        Phase.DUAL_SHAPE,
        """
        CREATE SEQUENCE codes START 50;
        CREATE TABLE t (id int PRIMARY KEY, rank int NOT NULL DEFAULT 7, code int NOT NULL DEFAULT nextval('codes'),
          weight int NOT NULL);
        INSERT INTO t VALUES (1, 1, 1, 1), (2, 2, 2, 2)
        """,
        HEADER
            + """
              - rename_column: {from: rank, to: priority}
              - rename_column: {from: code, to: number}
              - rename_column: {from: weight, to: mass}
            new_columns: [{name: mass, sql_default: "9"}]
            """
            + TABLE_ACCESS);
    newApp.execute(
        "UPDATE t SET \"priority\" = DEFAULT, number=default, mass = DEFAULT WHERE id = ?", 1);
    assertRefused(newApp, "UPDATE t SET priority = NULL, number = DEFAULT", "must not be null");
    assertRefused(
        newApp,
        "UPDATE t SET priority = NULL WHERE ' priority = DEFAULT' > ''",
        "must not be null");
    stopDriver();
    owner.execute("ALTER TABLE t ALTER rank SET DEFAULT 8");
    newApp.execute(
        "DO $$BEGIN EXECUTE 'UPDATE t SET priority = ' || 'DEFAULT WHERE id = 2'; END$$");
    assertThat(oldApp.queryTexts("SELECT (rank, code, weight) FROM t ORDER BY id"))
        .containsExactly("(7,50,9)", "(8,2,2)");
  }

  /** The triggers of keys fire in the text order of their ids, so the derived one can be first. */
  @ParameterizedTest
  @ValueSource(strings = {"view", "table"})
  void derivedKeySetsTheDefault(String access) {
    String key = "FOREIGN KEY (parent) REFERENCES parents ON DELETE SET DEFAULT";
    migrateTo(
        Phase.DUAL_SHAPE,
        PARENTS
            + "CREATE TABLE t (id int PRIMARY KEY, parent int NOT NULL DEFAULT 0, CONSTRAINT to_parent %s); INSERT INTO t VALUES (1, 1), (2, 2)"
                .formatted(key),
        HEADER
            + "  - change_type: {column: parent, to: parent_id, sql_type: bigint}\naccess: "
            + access);
    executeAsAdmin(
        """
        UPDATE pg_trigger SET tgname = 'A' || tgname
        WHERE tgrelid = 'parents'::regclass AND tgconstraint IN (SELECT oid FROM pg_constraint WHERE conname ~ 'twoshape');
        ALTER TABLE parents SET (fillfactor = 90); SELECT 1
        """);
    oldApp.execute("DELETE FROM parents WHERE id = 1");
    shard.rollBackTo(Phase.EXPAND);
    oldApp.execute("DELETE FROM parents WHERE id = 2");
    assertThat(oldApp.queryTexts("SELECT parent FROM t")).containsExactly("0", "0");
    assertThat(newApp.queryTexts("SELECT parent_id FROM t")).containsExactly("0", "0");
  }

  @Test
  void ownersKeysActOnNewColumns() {
    migrateTo(
        Phase.DUAL_SHAPE,
        PARENTS
            + """
            CREATE TABLE t (id int PRIMARY KEY, zone int DEFAULT 2, code int, parent int);
            INSERT INTO t VALUES (1, 1, 1, NULL), (2, 1, 2, 1), (3, 1, 3, 2)
            """,
        HEADER
            + """
              - change_type: {column: zone, sql_type: bigint}
              - change_type: {column: code, sql_type: bigint}
              - change_type: {column: parent, sql_type: bigint}
              - add_column: {column: tenant, type: integer, old_shape_value: 1, default: 0}
            """);
    owner.execute(
        """
        ALTER TABLE t ADD UNIQUE (%2$s), ADD FOREIGN KEY (%3$s) REFERENCES t (%2$s) ON UPDATE CASCADE,
          ADD FOREIGN KEY (%1$s) REFERENCES parents ON DELETE SET DEFAULT,
          ADD FOREIGN KEY (%4$s) REFERENCES parents ON DELETE SET DEFAULT
        """
            .formatted(
                owner
                    .queryTexts(
                        "SELECT attname FROM pg_attribute WHERE attrelid = 't'::regclass AND attname ~ '^twoshape_\\d' ORDER BY attnum")
                    .toArray()));
    oldApp.execute("DELETE FROM parents WHERE id = 1");
    newApp.execute("UPDATE t SET code = code + 10");
    assertThat(newApp.queryTexts("SELECT (zone, tenant, code, parent) FROM t ORDER BY id"))
        .containsExactly("(2,0,11,)", "(2,0,12,11)", "(2,0,13,12)");
  }

  @Test
  void replacedTriggerSeesTheInsertedValueBesideAChangedDefault() {
    migrateTo(
        Phase.DUAL_SHAPE,
        """
        CREATE TABLE t (id int PRIMARY KEY, weight int NOT NULL DEFAULT 1, doubled int);
        CREATE FUNCTION set_doubled() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.doubled := NEW.weight * 2; RETURN NEW; END$$;
        CREATE TRIGGER set_doubled BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION set_doubled()
        """,
        HEADER
            + """
              - rename_column: {from: weight, to: mass}
              - replace_dependents: {triggers: [set_doubled], sql: DROP TRIGGER set_doubled ON t}
            """
            + TABLE_ACCESS);
    stopDriver();
    owner.execute("ALTER TABLE t ALTER weight SET DEFAULT 8");
    newApp.execute(
        "INSERT INTO t (id, mass) VALUES (1, 3); INSERT INTO t (id, weight) VALUES (2, 4)");
    assertThat(newApp.queryTexts("SELECT (mass, doubled) FROM t ORDER BY id"))
        .containsExactly("(3,6)", "(4,8)");
  }

  @Test
  void defaultInTheSessionsZoneNeedsTheView() {
    shard.createTables(
        """
        CREATE TABLE t (id int PRIMARY KEY, plain timestamp NOT NULL DEFAULT now(), day date NOT NULL DEFAULT now(),
          local timestamp NOT NULL DEFAULT LOCALTIMESTAMP, converted timestamp NOT NULL DEFAULT now()::timestamp,
          fixed timestamp NOT NULL DEFAULT (now() AT TIME ZONE 'Europe/Berlin'))
        """);
    StringBuilder plan = new StringBuilder(HEADER);
    for (String name : new String[] {"plain", "day", "local", "converted", "fixed"}) {
      plan.append(
          "  - change_type: {column: %1$s, to: %1$s_at, sql_type: timestamptz, time_zone: Europe/Berlin}\n"
              .formatted(name));
    }
    assertThat(shard.inspectPlan(plan + TABLE_ACCESS).findings())
        .extracting(finding -> finding.check().getId() + " " + finding.object())
        .containsExactly(
            "access-clock-default plain",
            "access-clock-default day",
            "access-clock-default local",
            "access-clock-default converted");

    shard.startMigration(plan.toString());
    newApp.execute("SET TimeZone = 'America/Chicago'");
    for (Phase phase : new Phase[] {Phase.DUAL_SHAPE, Phase.CONTRACT}) {
      shard.advanceTo(phase);
      assertThat(
              newApp.queryBoolean(
                  "INSERT INTO t (id) VALUES (?) RETURNING now() = ALL (ARRAY[plain_at, day_at, local_at, converted_at])",
                  phase == Phase.CONTRACT ? 2 : 1))
          .isTrue();
    }
  }

  @Test
  void celPlanLiftsTheRangeOfASequence() {
    migrateTo(
        Phase.CONTRACT,
        "CREATE SEQUENCE weights; CREATE TABLE t (id int PRIMARY KEY, weight int DEFAULT nextval('weights'))",
        GRAMS_PLAN);
    shard.cleanUp();
    owner.execute("SELECT setval('weights', 2147483647)");
    assertThat(newApp.queryLong("INSERT INTO t VALUES (1) RETURNING grams"))
        .isEqualTo(2147483648000L);
  }
}
