package io.twoshape.server.launcher;

import io.twoshape.plan.spi.Translator;
import io.twoshape.server.disk.UncheckedIo;
import io.twoshape.server.driver.DriverProvider;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Selects a node's class path from this process's: the server, one driver, the translators, their
 * dependencies, and {@code TWOSHAPE_CLASSPATH}.
 */
final class NodeClassPath {
  /** A module's runtime dependencies. The parent pom's execution list-dependencies writes it. */
  private static final String DEPENDENCIES_RESOURCE = "META-INF/twoshape-dependencies.txt";

  private static final String TRANSLATORS_RESOURCE =
      "META-INF/services/" + Translator.class.getName();
  private static final Pattern LISTED_ARTIFACT = Pattern.compile(":([^:\\s]+):jar:");
  private static final Pattern POM_ARTIFACT = Pattern.compile("</parent>\\s*<artifactId>([^<]+)");

  private NodeClassPath() {}

  static String buildClassPath(DriverProvider provider) {
    Set<Path> entries = new LinkedHashSet<>();
    entries.add(findEntry(NodeMain.class));
    entries.add(findEntry(provider.getClass()));
    entries.addAll(readResources(TRANSLATORS_RESOURCE).keySet());
    Map<Path, String> dependencyLists = readResources(DEPENDENCIES_RESOURCE);
    Pattern dependencyName =
        Pattern.compile(
            entries.stream()
                .flatMap(
                    entry ->
                        streamMatches(LISTED_ARTIFACT, dependencyLists.getOrDefault(entry, "")))
                .map(Pattern::quote)
                .collect(Collectors.joining("|", "(", ")(-\\d.*\\.jar)?")));
    Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getProperty("java.class.path"))
        .map(entry -> Path.of(entry).toAbsolutePath())
        .filter(entry -> dependencyName.matcher(readArtifactName(entry)).matches())
        .forEach(entries::add);
    return Stream.concat(
            entries.stream().map(Path::toString),
            Stream.ofNullable(System.getenv("TWOSHAPE_CLASSPATH")))
        .filter(entry -> !entry.isEmpty())
        .collect(Collectors.joining(File.pathSeparator));
  }

  /** Returns a jar's file name, or the artifact id of a module's target/classes. */
  private static String readArtifactName(Path entry) {
    Path pom = entry.resolve("../../pom.xml");
    return entry.endsWith("target/classes") && Files.exists(pom)
        ? streamMatches(POM_ARTIFACT, UncheckedIo.call(() -> Files.readString(pom)))
            .findFirst()
            .orElse("")
        : String.valueOf(entry.getFileName());
  }

  private static Path findEntry(Class<?> type) {
    return Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
  }

  /** Returns the text of resource {@code name} in each class path entry that has it. */
  private static Map<Path, String> readResources(String name) {
    Map<Path, String> texts = new LinkedHashMap<>();
    for (URL url : NodeClassPath.class.getClassLoader().resources(name).toList()) {
      String entry = url.toString().replaceAll("^jar:|!?/" + Pattern.quote(name) + "$", "");
      try (InputStream input = url.openStream()) {
        texts.put(
            Path.of(URI.create(entry)), new String(input.readAllBytes(), StandardCharsets.UTF_8));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return texts;
  }

  private static Stream<String> streamMatches(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1));
  }
}
