package io.twoshape.postgres.sql;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.twoshape.server.config.ConfigurationException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.postgresql.jdbcurlresolver.PgPassParser;

/** The address of one database. It never holds a password. */
public record DatabaseUrl(
    String host, int port, String database, String user, Map<String, String> parameters) {
  /** libpq and pgJDBC give these the same meaning. */
  private static final List<String> PARAMETER_NAMES = List.of("sslmode", "sslrootcert");

  private static final String EXPECTED_FORM = "postgresql://USER@HOST[:PORT]/DATABASE";

  /** Parses {@code text}, or throws a {@link ConfigurationException} that does not quote it. */
  public static DatabaseUrl parse(String text) {
    URI uri;
    try {
      uri = new URI(text);
    } catch (URISyntaxException e) {
      throw new ConfigurationException(
          "a database URL must have the form " + EXPECTED_FORM + ": " + e.getReason());
    }
    if (!text.matches("postgres(ql)?://.*")
        || uri.getHost() == null
        || uri.getUserInfo() == null
        || uri.getPath().length() < 2) {
      throw new ConfigurationException("a database URL must have the form " + EXPECTED_FORM);
    }
    Map<String, String> parameters = new TreeMap<>();
    for (String pair :
        Splitter.on('&').omitEmptyStrings().split(Strings.nullToEmpty(uri.getQuery()))) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(pair);
      parameters.put(parts.getFirst(), parts.getLast());
    }
    if (uri.getRawUserInfo().contains(":") || parameters.containsKey("password")) {
      throw new ConfigurationException(
          "a database URL must not contain a password; use ~/.pgpass, PGPASSFILE or PGPASSWORD");
    }
    if (!PARAMETER_NAMES.containsAll(parameters.keySet())) {
      throw new ConfigurationException(
          "a database URL can have only the parameters " + PARAMETER_NAMES);
    }
    return new DatabaseUrl(
        uri.getHost(),
        uri.getPort() < 0 ? 5432 : uri.getPort(),
        uri.getPath().substring(1),
        uri.getUserInfo(),
        parameters);
  }

  /** Returns the password from PGPASSWORD or the password file. */
  public Optional<String> findPassword() {
    return Optional.ofNullable(System.getenv("PGPASSWORD"))
        .or(
            () ->
                Optional.ofNullable(
                    PgPassParser.getPassword(host, Integer.toString(port), database, user)));
  }

  /** Returns a libpq connection string without the password. */
  public String formatConnectionString() {
    Map<String, String> values = new TreeMap<>(parameters);
    values.putAll(
        Map.of(
            "host",
            getBareHost(),
            "port",
            Integer.toString(port),
            "dbname",
            database,
            "user",
            user,
            "connect_timeout",
            "5"));
    return values.entrySet().stream()
        .map(entry -> formatSetting(entry.getKey(), entry.getValue()))
        .collect(Collectors.joining(" "));
  }

  /** Returns one setting of a libpq connection string. */
  public static String formatSetting(String name, String value) {
    return name + "='" + value.replace("\\", "\\\\").replace("'", "\\'") + "'";
  }

  /** Returns the host without the brackets of an IPv6 address. */
  public String getBareHost() {
    return CharMatcher.anyOf("[]").trimFrom(host);
  }

  @Override
  public String toString() {
    return host + ":" + port + "/" + database;
  }
}
