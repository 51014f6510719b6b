package io.twoshape.server.config;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twoshape.orchestrator.ControlSettings;
import io.twoshape.raft.RaftSettings;
import io.twoshape.server.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;

/**
 * The settings that every node of a cluster shares. A node reads them when it starts. None affects
 * safety.
 *
 * @param memoryMib the cap on one node's memory, which {@link MemoryBudget} divides
 * @param logRetentionMib a node's disk budget for changes that a replica or the standby lacks
 * @param rowCompression which new row files are compressed
 * @param httpThreads the threads of a store node's HTTP API
 * @param quietPeriodMs how long a shape must be unused before a step refuses it
 * @param cutoverLagMaxMs the replication lag above which a cutover does not start
 * @param drainTimeoutMs how long a cutover may pause writes before it is aborted
 * @param switchIntervalMs how long writes stay open between two cutovers, at least
 * @param electionTimeoutMs how long a follower waits for its leader's heartbeat
 * @param deadNodeTimeoutMs how long a store node sends no heartbeat before its replicas are rebuilt
 * @param transferKibPerSecond the rate at which one node sends snapshots and site copies; 0 for no
 *     limit
 * @param linkEmulation whether the operator token may delay and cut links, for drills; a local
 *     cluster always allows it
 * @param pinThreads whether threads are pinned to cores; {@code CoreLayout} says when that helps
 * @param jvmOptions separated by spaces; they follow, and so override, the computed options
 */
public record NodeSettings(
    int memoryMib,
    long logRetentionMib,
    CompressionScope rowCompression,
    int httpThreads,
    long quietPeriodMs,
    long cutoverLagMaxMs,
    long drainTimeoutMs,
    long switchIntervalMs,
    long electionTimeoutMs,
    long deadNodeTimeoutMs,
    int transferKibPerSecond,
    boolean linkEmulation,
    boolean pinThreads,
    String jvmOptions) {
  /** The values of {@code row_compression}; docs/reference/settings.md explains them. */
  public enum CompressionScope {
    NONE,
    BULK,
    ALL;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private static final long DURATION_MILLIS_MAX = Duration.ofDays(365).toMillis();

  public static final NodeSettings DEFAULT =
      new NodeSettings(
          4096,
          RaftSettings.DEFAULTS.archiveBytesMax() >> 20,
          CompressionScope.NONE,
          4,
          ControlSettings.DEFAULTS.quietPeriod().toMillis(),
          ControlSettings.DEFAULTS.cutoverLagMax().toMillis(),
          ControlSettings.DEFAULTS.drainTimeout().toMillis(),
          ControlSettings.DEFAULTS.cutoverInterval().toMillis(),
          RaftSettings.DEFAULTS.electionTimeout().toMillis(),
          ControlSettings.DEFAULTS.deadNodeTimeout().toMillis(),
          0,
          false,
          false,
          "");

  public NodeSettings {
    ConfigurationException.requireRange("memory_mib", memoryMib, 512, 1 << 22);
    ConfigurationException.requireRange("log_retention_mib", logRetentionMib, 0, 1 << 22);
    ConfigurationException.requireRange("http_threads", httpThreads, 1, 64);
    ConfigurationException.requireRange(
        "transfer_kib_per_second", transferKibPerSecond, 0, Integer.MAX_VALUE);
    ConfigurationException.requireRange("quiet_period_ms", quietPeriodMs, 0, DURATION_MILLIS_MAX);
    ConfigurationException.requireRange("cutover_lag_max_ms", cutoverLagMaxMs, 1, 60_000);
    ConfigurationException.requireRange("drain_timeout_ms", drainTimeoutMs, 50, 60_000);
    ConfigurationException.requireRange("switch_interval_ms", switchIntervalMs, 0, 60_000);
    ConfigurationException.requireRange("election_timeout_ms", electionTimeoutMs, 150, 60_000);
    ConfigurationException.requireRange(
        "dead_node_timeout_ms", deadNodeTimeoutMs, 1000, DURATION_MILLIS_MAX);
  }

  /**
   * Replaces the setting {@code name}, spelled as in cluster.json, by {@code value} or its text.
   */
  public NodeSettings withSetting(String name, Object value) {
    ObjectNode fields = Json.MAPPER.valueToTree(this);
    JsonNode previous = fields.get(name);
    if (previous == null) {
      throw new ConfigurationException(
          "unknown setting '%s'; expected one of %s"
              .formatted(name, fields.propertyStream().map(Map.Entry::getKey).toList()));
    }
    try {
      return Json.MAPPER
          .readerFor(NodeSettings.class)
          .with(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .readValue(fields.put(name, value.toString()));
    } catch (IOException e) {
      throw e.getCause() instanceof ConfigurationException cause
          ? cause
          : new ConfigurationException(
              "%s is '%s'; expected a value such as %s".formatted(name, value, previous));
    }
  }

  public RaftSettings toRaftSettings(boolean trustDisk) {
    // An uncommitted write is on the heap about six times, from its request to the log's buffer.
    long backlogBytesMax =
        Math.min(
            RaftSettings.DEFAULTS.backlogBytesMax(), MemoryBudget.divideCap(this).heapBytes() / 32);
    return new RaftSettings(
        RaftSettings.DEFAULTS.heartbeatInterval(),
        Duration.ofMillis(electionTimeoutMs),
        RaftSettings.DEFAULTS.segmentBytes(),
        RaftSettings.DEFAULTS.segmentCount(),
        logRetentionMib << 20,
        (int) backlogBytesMax,
        trustDisk);
  }

  public ControlSettings toControlSettings() {
    return new ControlSettings(
        Duration.ofMillis(quietPeriodMs),
        Duration.ofMillis(cutoverLagMaxMs),
        Duration.ofMillis(drainTimeoutMs),
        Duration.ofMillis(switchIntervalMs),
        Duration.ofMillis(deadNodeTimeoutMs));
  }
}
