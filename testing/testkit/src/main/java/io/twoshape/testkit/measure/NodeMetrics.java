package io.twoshape.testkit.measure;

import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.operator.NodeHttpClient;
import java.io.IOException;
import java.util.OptionalDouble;

/** Reads single values from the nodes' Prometheus metrics. */
public record NodeMetrics(NodeHttpClient http) {
  /** Returns the metric {@code name}, which has no labels, or empty if the node does not answer. */
  public OptionalDouble readValue(NodeEntry node, String name) {
    String prefix = name + " ";
    try {
      return http.fetchText(node, "/metrics")
          .lines()
          .filter(line -> line.startsWith(prefix))
          .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
          .findFirst();
    } catch (IOException _) {
      return OptionalDouble.empty();
    }
  }
}
