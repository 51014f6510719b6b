package io.twoshape.testkit.scenario;

import io.twoshape.core.cluster.ClusterMembership;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.plan.input.TextFiles;
import io.twoshape.plan.input.YamlNode;
import io.twoshape.postgres.PostgresProvider;
import io.twoshape.server.config.NodeSettings;
import io.twoshape.server.config.TopologyFile;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.scenario.LoadProfile.KeyDistribution;
import io.twoshape.testkit.scenario.LoadProfile.WriteKind;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** Reads scenario files. Every defect throws {@link InvalidInputException} with its line. */
public final class ScenarioFile {
  static final int ROW_COUNT_MAX = 2_000_000_000;

  private static final int ADDRESS_FILE_BYTES_MAX = 256 << 20;
  private static final int ROW_BYTES_MAX = 100_000;
  private static final double RATE_MAX = 100_000_000;
  private static final YamlNode EMPTY_SECTION = YamlNode.parse("defaults", "{}");
  private static final Map<KeyDistribution, Double> DEFAULT_KEY_WEIGHTS =
      Map.of(
          KeyDistribution.ZIPF, 50.0, KeyDistribution.UNIFORM, 30.0, KeyDistribution.LATEST, 20.0);
  private static final Map<WriteKind, Double> DEFAULT_WRITE_WEIGHTS =
      Map.of(
          WriteKind.INSERT,
          10.0,
          WriteKind.WHOLE_ROW,
          15.0,
          WriteKind.WHOLE_ADDRESS,
          20.0,
          WriteKind.ADDRESS_FIELD,
          15.0,
          WriteKind.STATUS,
          29.0,
          WriteKind.COMPARE_AND_SET,
          10.0,
          WriteKind.DELETE,
          1.0);

  private ScenarioFile() {}

  public static Scenario load(Path file) {
    YamlNode root =
        YamlNode.load(file)
            .allowKeys(
                "name",
                "cluster",
                "link",
                "rows",
                "clients",
                "load",
                "cutover_window",
                "pause_limit",
                "expected_failures",
                "heap_sample_interval",
                "step_timeout",
                "postgres",
                "decide_at",
                "steps");
    boolean usesPostgres = root.find("postgres").isPresent();
    Scenario.ClusterSize cluster = parseCluster(getSection(root, "cluster"), usesPostgres);
    Scenario.Link link =
        parseLink(
            getSection(root, "link").allowKeys("round_trip", "replication_mbit_per_second"),
            new Scenario.Link(Duration.ZERO, 0));
    return new Scenario(
        root.get("name").asText(),
        cluster,
        link,
        parseRows(root.get("rows"), file),
        parseClients(getSection(root, "clients"), usesPostgres),
        parseLoad(root.get("load")),
        parseCutoverWindow(getSection(root, "cutover_window")),
        root.getDuration("pause_limit", Duration.ofSeconds(2)),
        root.getList("expected_failures").stream()
            .map(code -> code.asEnum(ErrorCode.class))
            .toList(),
        root.getDuration("heap_sample_interval", Duration.ZERO),
        getPositiveDuration(root, "step_timeout", Duration.ofHours(1)),
        root.find("postgres")
            .map(node -> PostgresSetup.parse(node, cluster.shardCount()))
            .orElse(null),
        root.find("decide_at").map(site -> site.asEnum(DecisionSite.class)).orElse(null),
        new StepParser(new FaultParser(cluster.shardCount(), link, usesPostgres), usesPostgres)
            .parseSteps(root.get("steps")));
  }

  static Scenario.Link parseLink(YamlNode node, Scenario.Link defaults) {
    return new Scenario.Link(
        node.getDuration("round_trip", defaults.roundTrip()),
        node.getDouble(
            "replication_mbit_per_second", defaults.replicationMbitPerSecond(), 0, 1_000_000));
  }

  private static YamlNode getSection(YamlNode parent, String key) {
    return parent.find(key).orElse(EMPTY_SECTION);
  }

  private static Scenario.ClusterSize parseCluster(YamlNode node, boolean usesPostgres) {
    if (usesPostgres) {
      node.allowKeys("shards", "control_nodes_per_site", "settings");
    }
    node.allowKeys(
        "shards", "nodes_per_site", "control_nodes_per_site", "replication_factor", "settings");
    int replicationFactor = node.getInt("replication_factor", 3, 3, 5);
    if (replicationFactor == 4) {
      throw node.get("replication_factor").createError("'replication_factor' must be 3 or 5");
    }
    return new Scenario.ClusterSize(
        node.getInt("shards", 8, 1, ClusterMembership.SHARD_COUNT_MAX),
        node.getInt("nodes_per_site", replicationFactor, replicationFactor, 200),
        node.getInt("control_nodes_per_site", 3, 1, 5),
        replicationFactor,
        TopologyFile.readSettings(
            getSection(node, "settings"),
            usesPostgres ? new PostgresProvider().getDefaultSettings() : NodeSettings.DEFAULT));
  }

  private static Scenario.Rows parseRows(YamlNode node, Path scenarioFile) {
    node.allowKeys("count", "bytes_min", "bytes_max", "address_file");
    int bytesMin =
        node.getInt("bytes_min", ShipmentGenerator.DEFAULT_ROW_BYTES_MIN, 1, ROW_BYTES_MAX);
    int bytesMax =
        node.getInt("bytes_max", ShipmentGenerator.DEFAULT_ROW_BYTES_MAX, 1, ROW_BYTES_MAX);
    if (bytesMin > bytesMax) {
      throw node.createError("bytes_min (%d) exceeds bytes_max (%d)".formatted(bytesMin, bytesMax));
    }
    return new Scenario.Rows(
        node.get("count").asInt(1, ROW_COUNT_MAX),
        bytesMin,
        bytesMax,
        node.find("address_file").map(name -> readAddresses(name, scenarioFile)).orElse(List.of()));
  }

  private static List<String> readAddresses(YamlNode name, Path scenarioFile) {
    Path file = scenarioFile.resolveSibling(name.asText());
    try (Reader reader = TextFiles.createReader(Files.newInputStream(file))) {
      if (Files.size(file) > ADDRESS_FILE_BYTES_MAX) {
        throw name.createError(file + " exceeds the limit of " + ADDRESS_FILE_BYTES_MAX + " bytes");
      }
      List<String> addresses =
          reader.readAllLines().stream().filter(line -> !line.isBlank()).toList();
      if (addresses.isEmpty()) {
        throw name.createError(file + " holds no address");
      }
      return addresses;
    } catch (IOException e) {
      throw name.createError(TextFiles.describeFailure(file.toString(), e).getMessage());
    }
  }

  private static Scenario.Clients parseClients(YamlNode node, boolean usesPostgres) {
    if (usesPostgres) {
      node.allowKeys("count", "timeout");
    }
    node.allowKeys("count", "site_b_share", "timeout");
    return new Scenario.Clients(
        node.getInt("count", 20, 1, 10_000),
        node.getDouble("site_b_share", 0, 0, 1),
        getPositiveDuration(node, "timeout", Duration.ofSeconds(10)));
  }

  private static Scenario.CutoverWindow parseCutoverWindow(YamlNode node) {
    node.allowKeys("from", "after");
    Scenario.CutoverWindow defaults = Scenario.CutoverWindow.DEFAULT;
    Duration afterActivation = node.getDuration("after", defaults.afterActivation());
    if (afterActivation.compareTo(defaults.afterActivation()) < 0) {
      throw node.get("after")
          .createError("'after' must be at least " + defaults.afterActivation().toMillis() + "ms");
    }
    return new Scenario.CutoverWindow(node.getEnum("from", defaults.start()), afterActivation);
  }

  private static LoadProfile parseLoad(YamlNode node) {
    node.allowKeys(
        "writes_per_second",
        "reads_per_second",
        "keys",
        "writes",
        "zipf_exponent",
        "hot_set",
        "burst");
    YamlNode hotSet = getSection(node, "hot_set").allowKeys("keys", "move_every");
    return new LoadProfile(
        node.get("writes_per_second").asDouble(0, RATE_MAX),
        node.get("reads_per_second").asDouble(0, RATE_MAX),
        node.find("keys")
            .map(keys -> parseWeights(keys, KeyDistribution.class))
            .orElse(DEFAULT_KEY_WEIGHTS),
        node.find("writes")
            .map(writes -> parseWeights(writes, WriteKind.class))
            .orElse(DEFAULT_WRITE_WEIGHTS),
        node.getDouble("zipf_exponent", 0.99, 0.01, 10),
        new LoadProfile.HotSet(
            hotSet.getInt("keys", 1000, 1, ROW_COUNT_MAX),
            getPositiveDuration(hotSet, "move_every", Duration.ofSeconds(10))),
        node.find("burst").map(ScenarioFile::parseBurst).orElse(LoadProfile.Burst.NONE));
  }

  private static LoadProfile.Burst parseBurst(YamlNode node) {
    node.allowKeys("every", "duration", "factor");
    return new LoadProfile.Burst(
        getPositiveDuration(node, "every", Duration.ofSeconds(10)),
        node.get("duration").asDuration(),
        node.get("factor").asDouble(0.01, 1000));
  }

  private static <E extends Enum<E>> Map<E, Double> parseWeights(YamlNode node, Class<E> type) {
    Map<E, Double> weights = new EnumMap<>(type);
    Function<E, String> toKey = choice -> choice.name().toLowerCase(Locale.ROOT);
    node.allowKeys(Arrays.stream(type.getEnumConstants()).map(toKey).toArray(String[]::new));
    for (E choice : type.getEnumConstants()) {
      double weight = node.getDouble(toKey.apply(choice), 0, 0, 1_000_000);
      if (weight > 0) {
        weights.put(choice, weight);
      }
    }
    if (weights.isEmpty()) {
      throw node.createError("at least one weight must be above 0");
    }
    return weights;
  }

  private static Duration getPositiveDuration(YamlNode node, String key, Duration defaultValue) {
    Duration duration = node.getDuration(key, defaultValue);
    if (duration.toMillis() == 0) {
      throw node.get(key).createError("'" + key + "' must be at least 1ms");
    }
    return duration;
  }
}
