package io.twoshape.server.driver;

import io.twoshape.core.row.RowProblem;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.server.ClusterException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection through which commands get a database's tables and rows. A failed request throws
 * {@link ClusterException}.
 */
public interface RowSource extends AutoCloseable {
  /** A row that needs correction. {@code version} is null if the database has no row versions. */
  record ProblemRow(String key, @Nullable Long version, String reason) {}

  /** Returns the tables, each with its current migration. */
  List<Table> listTables();

  /** Validates the plan of each live table, and tries it on a sample. Changes nothing. */
  List<PlanCheck> checkPlan(List<Plan> plans, PlanCheck.Options options);

  /** Calls {@code onPage}, on the calling thread, with the rows that have {@code problem}. */
  void listProblemRows(Table table, RowProblem problem, Consumer<List<ProblemRow>> onPage);

  /**
   * Returns the bulk access of {@code import} and {@code export}, which call this method first.
   *
   * @throws ClusterException if the database has tools of its own for that; the message names them
   */
  RowTransfer getTransfer();

  @Override
  void close();
}
