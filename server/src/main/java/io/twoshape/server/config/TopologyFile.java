package io.twoshape.server.config;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.plan.input.YamlNode;
import io.twoshape.server.driver.DriverProvider;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the YAML file of {@code cluster init}; docs/guide/deployment.md describes it. */
public final class TopologyFile {
  private static final int NODE_COUNT_MAX = 10_000;
  private static final Pattern HOST_RANGE =
      Pattern.compile("([^{]*)\\{(\\d{1,4})\\.\\.(\\d{1,4})}(.*)");

  // Production has periodic jobs, which the short quiet period of a local cluster would miss.
  private static final Duration DEFAULT_QUIET_PERIOD = Duration.ofHours(1);

  private final List<NodeInfo> nodes = new ArrayList<>();
  private final int firstPort;

  private TopologyFile(int firstPort) {
    this.firstPort = firstPort;
  }

  /** Reads {@code file}. {@code defaultSchema} applies unless the file names a schema. */
  public static Topology load(Path file, Path defaultSchema) {
    YamlNode root = YamlNode.load(file);
    DriverProvider provider =
        callAt(
            root.find("database").orElse(root),
            () ->
                DriverProvider.loadProvider(root.getText("database", DatabaseConfig.DEFAULT_NAME)));
    allowKeys(
        root,
        provider.listTopologyKeys(),
        "database",
        "first_port",
        "tls_on_loopback",
        "settings",
        "sites");
    YamlNode sites = root.get("sites").allowKeys("a", "b");
    sites.getKeys().forEach(site -> allowKeys(sites.get(site), provider.listSiteKeys(), "control"));
    DatabaseConfig database = callAt(root, () -> provider.readTopology(root, file, defaultSchema));
    TopologyFile reader =
        new TopologyFile(root.getInt("first_port", Topology.DEFAULT_FIRST_PORT, 1, 65_534));
    reader.addSites(sites, database);
    NodeSettings defaults =
        provider
            .getDefaultSettings()
            .withSetting("quiet_period_ms", DEFAULT_QUIET_PERIOD.toMillis());
    return new Topology(
        database,
        reader.nodes,
        root.find("settings").map(mapping -> readSettings(mapping, defaults)).orElse(defaults),
        root.getBoolean("tls_on_loopback", false));
  }

  /**
   * Reads a mapping of setting names to values. Settings that it omits keep their {@code defaults}.
   */
  public static NodeSettings readSettings(YamlNode mapping, NodeSettings defaults) {
    NodeSettings settings = defaults;
    for (String name : mapping.getKeys()) {
      YamlNode value = mapping.get(name);
      try {
        settings = settings.withSetting(name, value.asText());
      } catch (ConfigurationException e) {
        throw value.createError(String.valueOf(e.getMessage()));
      }
    }
    return settings;
  }

  private void addSites(YamlNode sites, DatabaseConfig database) {
    for (Site site : Site.values()) {
      String key = site.toString();
      boolean required = site == Site.A || database.hasStoreNodes();
      if (required || sites.find(key).flatMap(roles -> roles.find("control")).isPresent()) {
        addNodes(sites.get(key).get("control"), NodeInfo.Role.CONTROL, site, 1);
      }
      if (database.hasStoreNodes()) {
        addNodes(
            sites.get(key).get("store"), NodeInfo.Role.STORE, site, database.replicationFactor());
      }
    }
  }

  private void addNodes(YamlNode hostList, NodeInfo.Role role, Site site, int nodeCountMin) {
    int previousCount = nodes.size();
    for (YamlNode entry : hostList.asList()) {
      runAt(
          entry,
          () -> {
            for (String host : expandRange(entry.asText())) {
              ConfigurationException.requireRange(
                  "the node count", nodes.size() + 1L, 1, NODE_COUNT_MAX);
              nodes.add(
                  Topology.assignPorts(
                      nodes.size() + 1,
                      role,
                      site,
                      host.toLowerCase(Locale.ROOT),
                      firstPort,
                      nodes));
            }
          });
    }
    if (nodes.size() - previousCount < nodeCountMin) {
      throw hostList.createError(
          "site %s needs at least %d %s nodes".formatted(site, nodeCountMin, role));
    }
  }

  /** Expands {@code db{08..10}} to db08, db09 and db10. */
  private static List<String> expandRange(String hosts) {
    Matcher range = HOST_RANGE.matcher(hosts);
    if (!range.matches()) {
      return List.of(hosts);
    }
    int first = Integer.parseInt(range.group(2));
    int last = Integer.parseInt(range.group(3));
    ConfigurationException.requireRange("the end of range " + hosts, last, first, 9999);
    String format = "%s%0" + range.group(2).length() + "d%s";
    return IntStream.rangeClosed(first, last)
        .mapToObj(
            number -> String.format(Locale.ROOT, format, range.group(1), number, range.group(4)))
        .toList();
  }

  /** Runs {@code action}, and reports its ConfigurationException at {@code location}. */
  public static void runAt(YamlNode location, Runnable action) {
    var _ =
        callAt(
            location,
            () -> {
              action.run();
              return true;
            });
  }

  private static <T> T callAt(YamlNode location, Supplier<T> action) {
    try {
      return action.get();
    } catch (ConfigurationException e) {
      throw location.createError(String.valueOf(e.getMessage()));
    }
  }

  private static void allowKeys(YamlNode mapping, List<String> providerKeys, String... commonKeys) {
    mapping.allowKeys(
        Stream.concat(Stream.of(commonKeys), providerKeys.stream()).toArray(String[]::new));
  }
}
