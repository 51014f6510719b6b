package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.Test;

/** With 'access: table', the changed values alone do not show the shape of these writes. */
final class TableAccessSidesIT extends ShapeFixture {
  private final SqlSession app = shard.connect(Site.A, "app", "public");

  TableAccessSidesIT() throws Exception {}

  @Test
  void insertOfNullHasTheNewShapeOrItsPlanIsRefused() {
    String transform =
        """
          - transform:
              columns: [note]
              into: [{name: remark, sql_type: text}]
              sql_up: {remark: "nullif(note, '')"}
              sql_down: {note: "coalesce(remark, '')"}
        """;
    shard.createTables("CREATE TABLE t (id int PRIMARY KEY, note text)");
    assertThatThrownBy(() -> shard.inspectPlan(HEADER + transform + TABLE_ACCESS))
        .hasMessageContaining("does not translate null to null");
    assertThat(describePlanBlockers(HEADER + transform)).isEmpty();

    owner.execute("ALTER TABLE t ALTER note SET NOT NULL");
    shard.startMigration(HEADER + transform + TABLE_ACCESS);
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertThat(
            app.queryTexts("INSERT INTO t (id, remark) VALUES (1, NULL) RETURNING (note, remark)"))
        .containsExactly("(\"\",)");
  }

  @Test
  void saveTakesTheValueThatAReplacedTriggerComputes() {
    String function =
        "CREATE OR REPLACE FUNCTION set_total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.%s := NEW.quantity * 0.1::float8; RETURN NEW; END'";
    migrateTo(
        Phase.DUAL_SHAPE,
        """
        CREATE TABLE t (id int PRIMARY KEY, quantity int, total float8); %s;
        CREATE TRIGGER set_total BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION set_total();
        INSERT INTO t VALUES (1, 10)
        """
            .formatted(function.formatted("total")),
        HEADER
            + """
              - change_type: {column: total, to: amount, sql_type: "numeric(12,2)"}
              - replace_dependents: {triggers: [set_total], sql: "%s"}
            """
                .formatted(function.formatted("amount"))
            + TABLE_ACCESS);
    app.execute("UPDATE t SET quantity = 20, amount = 1");
    app.execute("INSERT INTO t (id, quantity, amount) VALUES (2, 3, 0)");
    assertThat(app.queryTexts("SELECT amount FROM t ORDER BY id")).containsExactly("2.00", "0.30");
  }
}
