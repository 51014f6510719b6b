package io.twoshape.testkit.postgres;

import io.twoshape.postgres.sql.DatabaseUrl;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;

/**
 * Opens JDBC connections.
 *
 * @param password that of every role; null to look each one up as the driver does
 */
public record Logins(@Nullable String password) {
  /** The driver takes a name that starts with "twoshape" for its own, and ignores its latency. */
  public static final String APPLICATION_NAME = "shipments";

  static final String OLD_VERSION_ROLE = "app_v1";
  static final String NEW_VERSION_ROLE = "app_v2";

  private static final Driver DRIVER = new Driver();

  Connection openConnection(DatabaseUrl url, Map<String, String> settings) throws SQLException {
    Properties properties = new Properties();
    // PgBouncer supports prepared statements in transaction mode only from version 1.21.
    properties.put("prepareThreshold", "0");
    properties.put("assumeMinServerVersion", "15");
    properties.put("ApplicationName", APPLICATION_NAME);
    properties.put("user", url.user());
    Optional.ofNullable(password)
        .or(url::findPassword)
        .ifPresent(found -> properties.put("password", found));
    properties.putAll(url.getJdbcProperties());
    properties.putAll(settings);
    return Objects.requireNonNull(
        DRIVER.connect(
            "jdbc:postgresql://%s/%s"
                .formatted(
                    url.getSingleAddress(),
                    URLEncoder.encode(url.database(), StandardCharsets.UTF_8)),
            properties));
  }

  /** Runs {@code sql} in a session of its own, and returns the first value, if it has one. */
  public String runSql(DatabaseUrl url, String sql) {
    try (ScriptSession session = new ScriptSession(this, url)) {
      return session.runSql(sql);
    }
  }
}
