package io.twoshape.postgres.shape;

import io.twoshape.plan.TableDeclarations;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.plan.operation.ReplaceDependents;
import io.twoshape.plan.operation.SetPrimaryKey;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * What an operation does besides its columns, its {@link Translation} and its {@link NewObjects}.
 * Each script runs under the table's lock, at both sites.
 */
interface OperationSteps {
  /** Returns the steps in the order of contract, whose last ones see the table's final name. */
  static List<OperationSteps> listSteps(ShapeLayout layout) {
    List<OperationSteps> steps = new ArrayList<>();
    TableDeclarations.mapRequiredColumns(layout.plan().operations())
        .keySet()
        .forEach(name -> steps.add(new NotNullChange(layout, name)));
    steps.add(new ForeignKeyGuard(layout));
    steps.add(new NullInsertCheck(layout));
    steps.add(new DefaultAssignments(layout));
    steps.addAll(IntegerWidening.listWidenings(layout));
    layout
        .plan()
        .findOperation(SetPrimaryKey.class)
        .ifPresent(operation -> steps.add(new KeyReplacement(layout, operation)));
    TableRename.findRename(layout).ifPresent(steps::add);
    layout
        .plan()
        .findOperation(ReplaceDependents.class)
        .ifPresent(operation -> steps.add(new DependentReplacement(layout, operation)));
    return steps;
  }

  static String formatAll(ShapeLayout layout, Function<OperationSteps, String> formatter) {
    return listSteps(layout).stream().map(formatter).collect(Collectors.joining());
  }

  /** Throws {@link InvalidInputException}. The caller rolls the session's transaction back. */
  default void validateOperation(SqlSession session) {}

  /** Removes the findings that this operation resolves, and adds its own. */
  default void adjustFindings(SqlSession session, List<Finding> findings) {}

  /** As {@link #adjustFindings}, for the messages about functions that contract would break. */
  default void adjustBoundFunctions(SqlSession session, List<String> messages) {}

  /** Returns the script of each installation: at the start, a change of phase and a rollback. */
  default String formatInstallation(boolean isTargetWritable) {
    return "";
  }

  default String formatDiscard() {
    return "";
  }

  /** Returns the statements that precede the table's lock at contract, for the primary only. */
  default String formatContractLock() {
    return "";
  }

  /** Returns the other relations that contract locks together with the table. */
  default List<TableLock.Target> listContractLocks(SqlSession session) {
    return List.of();
  }

  /** Returns the script that follows the naming of the {@link NewObjects} at contract. */
  default String formatConstraints() {
    return "";
  }

  /** Returns the script that follows the renames of contract. */
  default String formatContract(ContractedNames names) {
    return "";
  }
}
