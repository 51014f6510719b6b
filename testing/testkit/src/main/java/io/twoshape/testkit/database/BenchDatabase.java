package io.twoshape.testkit.database;

import com.google.common.collect.ImmutableMultimap;
import com.google.common.collect.Multimap;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.testkit.scenario.Fault;
import io.twoshape.testkit.scenario.Scenario;
import io.twoshape.testkit.workload.WorkloadConnector;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The database that a run migrates, with the cluster that steers it. */
public interface BenchDatabase {
  /** One table in one shape. */
  record TableShape(String table, String shape) {}

  LocalCluster getCluster();

  /** Returns the run's tables in the format of a schema file, for the history. */
  String readSchemaText();

  /**
   * Makes the database ready for a run, and returns the factory of its clients.
   *
   * @throws io.twoshape.server.ClusterException if it cannot run {@code scenario}
   */
  WorkloadConnector prepareRun(Scenario scenario);

  /** Returns what can be audited in {@code epoch}. */
  List<TableShape> listReadableShapes(Epoch epoch);

  /** Returns the number of servers that store rows, at both sites. */
  int countServers();

  /** Returns the migration that replaces the cluster's, if the scenario has one. */
  default Optional<MigrationScript> findScript() {
    return Optional.empty();
  }

  /** Is called when every generator has loaded its rows. */
  default void finishLoading() {}

  /** Returns the processes on this machine that are not nodes of the cluster. */
  default List<ManagedProcess> listProcesses() {
    return List.of();
  }

  /** Returns, by role, the {@code /proc} directories of local threads that relay requests. */
  default Multimap<String, Path> listRouteThreads() {
    return ImmutableMultimap.of();
  }

  /** Returns the process that {@code target} names, or empty if it names a node of the cluster. */
  default Optional<ManagedProcess> findProcess(Fault.Target target, int shard, Site primarySite) {
    return Optional.empty();
  }

  /** Applies {@code conditions} to the traffic that no node of the cluster delays. */
  default void setLinkConditions(LinkConditions conditions) {}
}
