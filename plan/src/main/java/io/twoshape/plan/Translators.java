package io.twoshape.plan;

import io.twoshape.plan.input.Suggestions;
import io.twoshape.plan.input.YamlNode;
import io.twoshape.plan.spi.Translator;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.TreeMap;

/** The translators on the class path. */
public final class Translators {
  private static final Map<String, Translator> BY_NAME = loadTranslators();

  private Translators() {}

  /** Returns the translators, sorted by name. */
  public static List<Translator> getAll() {
    return List.copyOf(BY_NAME.values());
  }

  /** Returns each translator's version, sorted by name. */
  public static Map<String, Integer> getVersions() {
    Map<String, Integer> versions = new TreeMap<>();
    BY_NAME.forEach((name, translator) -> versions.put(name, translator.getVersion()));
    return versions;
  }

  static Translator resolveName(YamlNode name) {
    Translator translator = BY_NAME.get(name.asText());
    if (translator == null) {
      throw name.createError(
          Suggestions.describeUnknown("translator", name.asText(), BY_NAME.keySet()));
    }
    return translator;
  }

  private static Map<String, Translator> loadTranslators() {
    Map<String, Translator> translators = new TreeMap<>();
    for (Translator translator :
        ServiceLoader.load(Translator.class, Translator.class.getClassLoader())) {
      if (translators.put(translator.getName(), translator) != null) {
        throw new IllegalStateException(
            "the class path has two translators named '" + translator.getName() + "'");
      }
    }
    return translators;
  }
}
