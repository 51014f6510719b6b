package io.twoshape.cli;

import io.twoshape.server.config.DatabaseConfig;
import io.twoshape.server.driver.DriverProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import picocli.CommandLine.Option;

/** A mixin with the URLs of an external database. */
public final class DatabaseOptions {
  @Option(
      names = "--database",
      paramLabel = "URL",
      description =
          "Use this PostgreSQL database, not the built-in store. Repeat it for each shard.")
  List<String> urls = new ArrayList<>();

  @Option(
      names = "--target-database",
      paramLabel = "URL",
      description = "The empty database at site b, for each --database.")
  List<String> targetUrls = new ArrayList<>();

  public boolean isSpecified() {
    return !urls.isEmpty() || hasTarget();
  }

  public boolean hasTarget() {
    return !targetUrls.isEmpty();
  }

  /** Throws {@link CommandException} unless a driver handles the URLs. */
  public DatabaseConfig createConfig() {
    if (urls.isEmpty()) {
      throw CommandException.forBadInput("--target-database requires --database");
    }
    return ServiceLoader.load(DriverProvider.class).stream()
        .flatMap(provider -> provider.get().configureUrls(urls, targetUrls).stream())
        .findFirst()
        .orElseThrow(
            () ->
                CommandException.forBadInput(
                    "--database must have the form postgresql://USER@HOST[:PORT]/DATABASE"));
  }
}
