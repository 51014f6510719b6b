package io.twoshape.postgres.shape;

import io.twoshape.core.schema.Table;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.upgrade.ContractUpgrade;
import java.util.Optional;

/**
 * Makes the view follow its owner's DDL from contract until cleanup. The control log no longer has
 * the plan, so this reads the record in the table. See contracted-view.sql.
 *
 * @param tableName qualified and quoted
 */
public record ContractedView(SqlSession session, String tableName) {
  public static Optional<ContractedView> findContracted(SqlSession session, Table table) {
    return ContractUpgrade.hasRetiredShape(table)
        ? new CleanupScript(session, table.finishMigration())
            .findTableName()
            .map(name -> new ContractedView(session, name))
        : Optional.empty();
  }

  static String formatCreation(String tableName) {
    return "SELECT twoshape.create_contracted_view(%s);\n".formatted(Sql.quoteText(tableName));
  }

  /** Throws if the owner's DDL still makes the new version's statements fail. */
  public void repairView(RepairRunner runner) {
    runner.runScript(planRepair());
    session.execute("SELECT twoshape.check_contracted_table(?::regclass)", tableName);
  }

  /** Returns an empty script if the view is current, or the table has none. */
  private String planRepair() {
    String viewName =
        session.queryTexts("SELECT twoshape.find_outdated_view(?::regclass)", tableName).getFirst();
    if (viewName == null) {
      return "";
    }
    // No client should queue behind requests that time out.
    session.execute(
        "SELECT twoshape.raise_lock_timeout(id) FROM CAST(? AS regclass) AS id WHERE twoshape.probe_table_lock(id) IS NOT NULL",
        tableName);
    DefaultCopies copies = new DefaultCopies(viewName, Sql.quoteText(tableName) + "::regclass");
    return TableLock.formatLock(tableName, viewName)
        + formatCreation(tableName)
        + copies.formatRemoval()
        + String.join(
            "",
            session.queryRows(
                "SELECT stored_name, view_name FROM twoshape.list_view_columns(?::regclass)",
                row ->
                    copies.formatExactCopy(row.getString(1), row.getString(2))
                        + copies.formatLaterDefault(row.getString(1), row.getString(2)),
                tableName));
  }
}
