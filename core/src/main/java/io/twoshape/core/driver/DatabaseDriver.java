package io.twoshape.core.driver;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.schema.Table;
import java.util.List;
import java.util.Optional;

/**
 * Everything that the orchestrator knows about a database. Unless stated otherwise, it calls these
 * methods on its event loop, during a term of {@link #getShards}, and they must not block.
 */
public interface DatabaseDriver {
  /**
   * What differs between databases.
   *
   * @param hasCatalog whether tables come from the database, and not from schema files
   */
  record Capabilities(boolean hasCatalog) {}

  /** A step, and the operator's options that may open its gates. */
  record GateQuery(
      Transition transition, Epoch from, Epoch to, boolean force, boolean allowLowDisk) {}

  Capabilities getCapabilities();

  ShardDriver getShards();

  /** Returns empty if twoshape runs none of the database's processes. */
  Optional<ClusterManager> getClusterManager();

  /** Is called once, before the first term, so that a driver can run work on other nodes. */
  default void connectPeers(ControlPeers peers) {}

  /** Returns empty unless each control node has its own routes to the databases. */
  default Optional<DatabaseProbe> createProbe() {
    return Optional.empty();
  }

  /**
   * Checks a plan that would start or amend a migration at {@code epoch}. It runs off the loop,
   * also outside a term, and may block.
   *
   * @return the plan's tables as the catalog has them, or empty without a catalog
   * @throws RefusalException if the database cannot run the plan
   */
  List<Table> inspectPlan(String fileName, String planText, Epoch epoch);

  ShardHealth getHealth(Site site, int shard);

  /** Returns an entry for each database in use, or none if twoshape counts requests itself. */
  default List<DatabaseStatistics> listStatistics() {
    return List.of();
  }

  /** Returns the database's own conditions for a step. */
  List<Gate> listGates(GateQuery query);

  /**
   * Returns why the database refuses a command's next step. It is called repeatedly while that
   * command waits and {@code from} is active, and may start the work that opens the step's gates.
   * {@code force} is the command's --force.
   */
  default Optional<String> pollFault(Transition transition, Epoch from, boolean force) {
    return Optional.empty();
  }

  /** Returns what needs an operator, including why an epoch or a table cannot be installed. */
  List<String> listProblems(Epoch epoch);
}
