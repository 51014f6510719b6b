package io.twoshape.storenode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.server.config.Topology;
import io.twoshape.server.config.TopologyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyFileTest {
  private static final String TEXT =
      """
      replication_factor: 3
      settings: {memory_mib: 2048}
      sites:
        a:
          control: [db08]
          store: ["db{08..10}"]
        b: {control: [10.0.0.1], store: [10.0.0.1, 10.0.0.2, 10.0.0.3]}
      """;

  @TempDir Path path;

  @Test
  void expandsRangesAndGivesNodesOfOneHostDistinctPorts() throws IOException {
    Topology topology = loadTopology(TEXT);
    assertThat(topology.nodes())
        .hasSize(8)
        .extracting(node -> node.host() + ":" + node.port())
        .startsWith("db08:7400", "db08:7402", "db09:7400", "db10:7400");
    assertThat(topology.settings().memoryMib()).isEqualTo(2048);
    assertThat(topology.requiresTls()).isTrue();
  }

  @Test
  void quietPeriodDefaultsToAnHour() throws IOException {
    assertThat(loadTopology(TEXT).settings().quietPeriodMs()).isEqualTo(3_600_000);
    assertThat(loadTopology(TEXT.replaceAll("settings.*", "")).settings().quietPeriodMs())
        .isEqualTo(3_600_000);
    assertThat(
            loadTopology(TEXT.replace("memory_mib", "quiet_period_ms")).settings().quietPeriodMs())
        .isEqualTo(2048);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      factor: 3 | factor: 4 | :1: the replication factor is 4
      2048 | 2 | :2: memory_mib is 2
      2048 | 2GB | :2: memory_mib is '2GB'
      memory_mib | memory | :2: unknown setting 'memory'
      [db08] | [../db08] | :5: '../db08' is neither
      08..10 | 08..09 | :6: site a needs at least 3 store nodes
      08..10 | 10..08 | :6: the end of range
      """)
  void namesTheLineOfADefect(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> loadTopology(TEXT.replace(original, replacement)))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("topology.yaml" + expectedMessage);
  }

  private Topology loadTopology(String text) throws IOException {
    return TopologyFile.load(
        Files.writeString(path.resolve("topology.yaml"), text), Path.of("default.yaml"));
  }
}
