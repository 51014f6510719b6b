package io.twoshape.plan.operation;

import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the result of a transform depends on besides its expressions. Nodes report these names, and
 * a migration records them, as they do a translator's. This class does not load CEL.
 */
public final class CelVersions {
  /** Names the function library. */
  public static final String NAME = "cel";

  /** The functions of release 0.1.0, which a migration that it started keeps until amended. */
  static final int UNCORRECTED = 1;

  /** Increase it whenever a result changes, which an upgrade of the CEL library can cause. */
  private static final int CORRECTED = 2;

  public static final List<Integer> ALL = List.of(UNCORRECTED, CORRECTED);

  private static final String TIME_ZONE_PREFIX = "tzdb-";

  /** The release is part of the name, such as tzdb-2025b, because it is not a number. */
  static final String TIME_ZONE_DATABASE =
      TIME_ZONE_PREFIX + ZoneRulesProvider.getVersions("Etc/UTC").lastKey();

  private CelVersions() {}

  /** Returns the versions that this process has, by name. */
  public static Map<String, List<Integer>> listAvailableVersions() {
    return Map.of(NAME, ALL, TIME_ZONE_DATABASE, List.of(1));
  }

  /** Returns the time zone database in {@code versions}, unless it is this process's. */
  public static Optional<String> findOtherTimeZoneDatabase(Map<String, Integer> versions) {
    return versions.keySet().stream()
        .filter(name -> name.startsWith(TIME_ZONE_PREFIX) && !name.equals(TIME_ZONE_DATABASE))
        .findFirst();
  }

  static Map<String, Integer> listRequiredVersions(int version, boolean usesNamedTimeZone) {
    return usesNamedTimeZone ? Map.of(NAME, version, TIME_ZONE_DATABASE, 1) : Map.of(NAME, version);
  }
}
