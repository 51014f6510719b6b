package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The constraints whose equal on the new columns would accept other writes. */
final class DerivedConstraintsIT extends ShapeFixture {
  DerivedConstraintsIT() throws Exception {}

  @Test
  void planCheckNamesEachConstraintThatWouldActAtAnotherMoment() {
    shard.createTables(
        """
        CREATE TABLE users (id int PRIMARY KEY);
        CREATE TABLE t (id int PRIMARY KEY, rank int CONSTRAINT unique_rank UNIQUE INITIALLY DEFERRED,
          owner_id int CONSTRAINT to_owner REFERENCES users ON DELETE CASCADE,
          editor_id int CONSTRAINT to_editor REFERENCES users DEFERRABLE,
          reader_id int CONSTRAINT to_reader REFERENCES users INITIALLY DEFERRED)
        """);
    assertThat(listFindings("rank", "")).containsExactly("deferrable-constraint unique_rank");
    assertThat(listFindings("rank", "drop_dependents: [unique_rank]")).isEmpty();
    assertThat(listFindings("editor_id", "")).containsExactly("deferrable-constraint to_editor");
    assertThat(listFindings("reader_id", "")).isEmpty();
    // The order of the triggers would otherwise depend on the number of digits in their ids.
    executeAsAdmin(
        "UPDATE pg_trigger SET tgname = 'A' || tgname WHERE tgconstraint = (SELECT oid FROM pg_constraint WHERE conname = 'to_owner') RETURNING 1");
    assertThat(listFindings("owner_id", "")).containsExactly("foreign-key-order to_owner");
    owner.execute("ALTER TABLE t ALTER CONSTRAINT to_editor INITIALLY DEFERRED");
    assertThat(listFindings("owner_id", "")).isEmpty();
  }

  @Test
  void objectThatWouldChangeItsMeaningIsNotDerived() {
    migrateTo(
        Phase.DUAL_SHAPE,
        """
        CREATE TABLE slots (start timestamp PRIMARY KEY); INSERT INTO slots VALUES ('2020-01-01 10:30');
        CREATE TABLE t (id int PRIMARY KEY, started timestamp, ended timestamp REFERENCES slots, billed timestamp,
          deleted_on date, CONSTRAINT mixed CHECK (started <= ended), CONSTRAINT converted CHECK (ended <= billed));
        CREATE UNIQUE INDEX live_start ON t (started) WHERE deleted_on IS NULL;
        CREATE INDEX unbilled ON t (ended) WHERE billed IS NULL
        """,
        HEADER
            + """
              - change_type: {column: ended, to: ended_at, sql_type: timestamptz, time_zone: UTC}
              - change_type: {column: billed, to: billed_at, sql_type: timestamptz, time_zone: UTC}
              - set_not_null: {column: deleted_on, to: valid_until, null_value: infinity}
            """
            + TABLE_ACCESS);
    oldApp.execute(
        "SET TimeZone = 'America/New_York'; INSERT INTO t VALUES (1, '2020-01-01 10:00', '2020-01-01 10:30')");
    assertThat(shard.queryAsAdmin(Site.A, "SELECT final_name FROM twoshape.new_objects"))
        .containsExactlyInAnyOrder("converted", "unbilled");
  }

  private List<String> listFindings(String column, String keys) {
    return shard
        .inspectPlan(
            HEADER
                + "  - rename_column: {from: %s, to: renamed}\n".formatted(column)
                + TABLE_ACCESS
                + keys)
        .findings()
        .stream()
        .map(finding -> finding.check().getId() + " " + finding.object())
        .toList();
  }
}
