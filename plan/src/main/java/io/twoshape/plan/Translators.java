package io.twoshape.plan;

import io.twoshape.plan.input.Suggestions;
import io.twoshape.plan.input.YamlNode;
import io.twoshape.plan.operation.CelVersions;
import io.twoshape.plan.spi.Translator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.ServiceLoader;
import java.util.TreeMap;

/**
 * The translators on the class path. One name may have several versions, since a running migration
 * keeps its version until it is amended.
 */
public final class Translators {
  private static final Map<String, NavigableMap<Integer, Translator>> BY_NAME = loadTranslators();

  private Translators() {}

  /** Returns the newest version of each translator, sorted by name. */
  public static List<Translator> getAll() {
    return BY_NAME.values().stream().map(versions -> versions.lastEntry().getValue()).toList();
  }

  /**
   * Returns the versions of each translator and of {@link CelVersions}, ascending and sorted by
   * name.
   */
  public static Map<String, List<Integer>> getVersions() {
    Map<String, List<Integer>> versions = new TreeMap<>(CelVersions.listAvailableVersions());
    BY_NAME.forEach((name, byVersion) -> versions.put(name, List.copyOf(byVersion.keySet())));
    return versions;
  }

  /** Returns the translators with {@code name}, by version. */
  static NavigableMap<Integer, Translator> resolveName(YamlNode name) {
    NavigableMap<Integer, Translator> byVersion = BY_NAME.get(name.asText());
    if (byVersion == null) {
      throw name.createError(
          Suggestions.describeUnknown("translator", name.asText(), BY_NAME.keySet()));
    }
    return byVersion;
  }

  static Translator resolveVersion(YamlNode name, int version) {
    Translator translator = resolveName(name).get(version);
    if (translator == null) {
      throw name.createError(
          "version %d of translator '%s' is required, and the class path has only versions %s"
              .formatted(version, name.asText(), resolveName(name).keySet()));
    }
    return translator;
  }

  private static Map<String, NavigableMap<Integer, Translator>> loadTranslators() {
    Map<String, NavigableMap<Integer, Translator>> translators = new TreeMap<>();
    for (Translator translator :
        ServiceLoader.load(Translator.class, Translator.class.getClassLoader())) {
      Map<Integer, Translator> byVersion =
          translators.computeIfAbsent(translator.getName(), _ -> new TreeMap<>());
      if (byVersion.put(translator.getVersion(), translator) != null) {
        throw new IllegalStateException(
            "the class path has two translators named '%s' with version %d"
                .formatted(translator.getName(), translator.getVersion()));
      }
    }
    return translators;
  }
}
