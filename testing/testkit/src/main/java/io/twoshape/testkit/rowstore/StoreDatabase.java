package io.twoshape.testkit.rowstore;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.plan.input.TextFiles;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.database.BenchDatabase;
import io.twoshape.testkit.scenario.Scenario;
import io.twoshape.testkit.workload.WorkloadConnector;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The row store, whose servers are nodes of {@code cluster}. */
public record StoreDatabase(LocalCluster cluster, Path schemaFile) implements BenchDatabase {
  @Override
  public LocalCluster getCluster() {
    return cluster;
  }

  @Override
  public String readSchemaText() {
    return TextFiles.read(schemaFile);
  }

  @Override
  public WorkloadConnector prepareRun(Scenario scenario) {
    return new StoreConnector(cluster.getDirectory());
  }

  @Override
  public List<TableShape> listReadableShapes(Epoch epoch) {
    return Stream.ofNullable(epoch.findTable(ShipmentGenerator.TABLE))
        .flatMap(table -> table.getReadableShapes().stream())
        .map(shape -> new TableShape(ShipmentGenerator.TABLE, shape.name()))
        .toList();
  }

  @Override
  public int countServers() {
    return cluster.getDirectory().getConfig().selectNodes(NodeInfo.Role.STORE).size();
  }
}
