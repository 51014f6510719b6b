package io.twoshape.postgres.routing;

import com.google.common.collect.ImmutableMap;
import io.twoshape.postgres.sql.DatabaseUrl;
import java.util.Map;
import java.util.stream.Collectors;

/** The value of one entry in PgBouncer's [databases] section. */
record PoolLine(DatabaseUrl.Address address, String database, Map<String, String> options) {
  static PoolLine createForDatabase(DatabaseUrl url) {
    return new PoolLine(url.getSingleAddress(), url.database(), Map.of());
  }

  PoolLine withOptions(Map<String, String> added) {
    return new PoolLine(
        address,
        database,
        ImmutableMap.<String, String>builder().putAll(options).putAll(added).buildKeepingLast());
  }

  String formatValue() {
    return "host=%s port=%s dbname=%s".formatted(address.host(), address.port(), quote(database))
        + options.entrySet().stream()
            .sorted(Map.Entry.comparingByKey())
            .map(option -> " " + option.getKey() + "=" + quote(option.getValue()))
            .collect(Collectors.joining());
  }

  @Override
  public String toString() {
    return address + "/" + database;
  }

  private static String quote(String value) {
    return "'" + value.replace("'", "''") + "'";
  }
}
