package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.epoch.Phase;
import io.twoshape.expectedfailure.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Each migrating table has the column twoshape_stamp, which a natural join compares. */
final class NaturalJoinIT extends ShapeFixture {
  private static final String TABLES =
      """
      CREATE TABLE customers (customer_id int PRIMARY KEY, a int); INSERT INTO customers VALUES (1, 1);
      CREATE TABLE orders (order_id int PRIMARY KEY, customer_id int, b int); INSERT INTO orders VALUES (1, 1, 5);
      CREATE TABLE profiles (customer_id int PRIMARY KEY REFERENCES customers, b int);
      CREATE TABLE notes (note_id int, a int, b int, PRIMARY KEY (note_id, a));
      CREATE TABLE posts (id int PRIMARY KEY, a int); CREATE TABLE tags (id int PRIMARY KEY, b int)
      """;
  private static final String PLAN =
      """
      name: renames
      from: v1
      to: v2
      access: table
      tables:
        - {table: %s, operations: [rename_column: {from: a, to: c}]}
        - {table: %s, operations: [rename_column: {from: b, to: d}]}
      """;

  NaturalJoinIT() throws Exception {}

  @Test
  void planCheckNamesTablesThatShareTheNameOfAKey() {
    shard.createTables(TABLES);
    assertThat(describePlanBlockers(PLAN.formatted("customers", "orders")))
        .contains("[natural-join]");
    assertThat(describePlanBlockers(PLAN.formatted("customers", "profiles")))
        .contains("[natural-join]");
    assertThat(describePlanBlockers(PLAN.formatted("customers", "notes"))).isEmpty();
    assertThat(describePlanBlockers(PLAN.formatted("posts", "tags"))).isEmpty();
  }

  @Test
  @ExpectedFailure("the result of a natural join")
  void naturalJoinKeepsItsRows() {
    migrateTo(
        Phase.DUAL_SHAPE,
        TABLES,
        PLAN.formatted("customers", "orders") + "waive: [{check: natural-join}]");
    assertThat(oldApp.queryTexts("SELECT b FROM customers NATURAL JOIN orders"))
        .as("the result of a natural join")
        .containsExactly("5");
  }
}
