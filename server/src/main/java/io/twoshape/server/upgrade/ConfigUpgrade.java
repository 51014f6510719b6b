package io.twoshape.server.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twoshape.server.Json;
import io.twoshape.server.config.DatabaseConfig;
import io.twoshape.server.config.NodeSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Brings the content of an earlier release's {@code cluster.json} to the current format. */
public final class ConfigUpgrade {
  private static final List<String> LATER_SETTINGS =
      List.of("log_retention_mib", "row_compression", "transfer_kib_per_second");

  private ConfigUpgrade() {}

  /** Gives a file of release 0.1.0 the defaults of the fields that it lacks. */
  public static byte[] addLaterFields(byte[] content) throws IOException {
    JsonNode root = Json.MAPPER.readTree(content);
    JsonNode original = root.deepCopy();
    if (root instanceof ObjectNode config && root.path("settings") instanceof ObjectNode settings) {
      config.putIfAbsent("database", config.textNode(DatabaseConfig.DEFAULT_NAME));
      config.putIfAbsent("driver", config.objectNode());
      JsonNode defaults = Json.MAPPER.valueToTree(NodeSettings.DEFAULT);
      LATER_SETTINGS.forEach(name -> settings.putIfAbsent(name, defaults.get(name)));
    }
    // Unchanged content keeps its line numbers for error messages.
    return root.equals(original)
        ? content
        : Json.formatIndented(root).getBytes(StandardCharsets.UTF_8);
  }
}
