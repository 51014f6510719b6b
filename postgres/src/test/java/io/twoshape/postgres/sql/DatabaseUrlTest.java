package io.twoshape.postgres.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.server.config.ConfigurationException;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.CharRange;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class DatabaseUrlTest {
  @Test
  void subscriptionParametersReachOnlyTheSubscriber() {
    DatabaseUrl url =
        DatabaseUrl.parse(
            "postgresql://u@public:1/d?sslmode=require&subscription_host=private&subscription_port=2");
    assertThat(url.formatSubscriberConnectionString(url.getSingleAddress()))
        .contains("host='private'", "port='2'", "sslmode='require'")
        .doesNotContain("subscription");
    assertThat(url.formatConnectionString())
        .contains("host='public'", "port='1'")
        .doesNotContain("subscription");
    assertThat(url.getJdbcProperties()).containsOnlyKeys("sslmode");
  }

  @Test
  void subscriberGetsOnlyThePrimaryAmongSeveralHosts() {
    DatabaseUrl url = DatabaseUrl.parse("postgresql://u@a:1,b:2/d", Map.of());
    assertThat(url.formatSubscriberConnectionString(url.addresses().getLast()))
        .contains("host='b'", "port='2'", "target_session_attrs='primary'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "subscription_host=c | [c:2]",
        "subscription_port=3 | [b:3]",
        "subscription_host=c,d | [c:1, d:2]"
      })
  void subscriptionParameterCombinesWithSeveralHosts(String parameter, String expected) {
    DatabaseUrl url = DatabaseUrl.parse("postgresql://u@a:1,b:2/d?" + parameter, Map.of());
    assertThat(url.listSubscriberAddresses(url.addresses().getLast())).hasToString(expected);
  }

  @Test
  void environmentSuppliesTheParametersThatTheUrlLacks() {
    Map<String, String> environment =
        Map.of(
            "PGSSLMODE",
            "verify-full",
            "PGSSLROOTCERT",
            "/ca.crt",
            "PGCHANNELBINDING",
            "require",
            "PGSSLCERT",
            "");
    DatabaseUrl url = DatabaseUrl.parse("postgresql://u@db/d?sslrootcert=/own.crt", environment);
    assertThat(url.getJdbcProperties())
        .isEqualTo(
            Map.of(
                "sslmode", "verify-full", "sslrootcert", "/own.crt", "channelBinding", "require"));
    assertThat(url.formatSubscriberConnectionString(url.getSingleAddress()))
        .contains("sslmode='verify-full'", "sslrootcert='/own.crt'", "channel_binding='require'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PGHOSTADDR", "PGSERVICE", "PGREQUIREAUTH", "PGSSLCRL", "PGREQUIRESSL"})
  void variableThatOnlyLibpqWouldApplyIsRefused(String variable) {
    assertThatThrownBy(() -> DatabaseUrl.parse("postgresql://u@db/d", Map.of(variable, "secret")))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(variable)
        .hasMessageNotContaining("secret");
  }

  @Test
  void defaultRootCertificateIsVerified(@TempDir Path home) throws IOException {
    ClientEnvironment environment = new ClientEnvironment(Map.of("HOME", home.toString()));
    Map<String, String> properties = new HashMap<>(Map.of("sslmode", "require"));
    environment.applyRootCertificate(properties);
    assertThat(properties).isEqualTo(Map.of("sslmode", "require"));

    Path file =
        Files.createFile(Files.createDirectory(home.resolve(".postgresql")).resolve("root.crt"));
    environment.applyRootCertificate(properties);
    assertThat(properties)
        .isEqualTo(Map.of("sslmode", "verify-ca", "sslrootcert", file.toString()));

    Files.createFile(file.resolveSibling("root.crl"));
    assertThatThrownBy(() -> environment.applyRootCertificate(properties))
        .hasMessageContaining("revocation list");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          postgresql://app@db_1.example.com/shop | app@db_1.example.com:5432/shop
          postgres://db:6000 | me@db:6000/me
          postgresql:///shop | me@/var/run/postgresql:5432/shop
          postgresql://%2Ftmp%2Fpg:6000/shop | me@/tmp/pg:6000/shop
          postgresql:///shop?host=/tmp&port=6000&user=app | app@/tmp:6000/shop
          postgresql://app%40server@[::1]:6000/my%20shop+1 | app@server@[::1]:6000/my shop+1
          postgresql://a:1,b/shop?target_session_attrs=any&application_name=x | me@a:1,b:5432/shop
          host=a,b port=6000 dbname = 'my shop' user=app | app@a:6000,b:6000/my shop
          """)
  void libpqFormIsAccepted(String text, String expected) {
    DatabaseUrl url = DatabaseUrl.parse(text, Map.of("PGUSER", "me"));
    assertThat(url.user() + "@" + url).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "postgresql://app:secret@db/shop",
        "postgresql://db/shop?password=secret",
        "host=db password=secret",
        "postgresql://app:sec/secret@db/shop",
        "postgresql://app:x@secret@db/shop",
        "postgresql://db/secret%2",
        "postgresql://db/shop?secret=1",
        "postgresql://db:70000/secret",
        "host=a,b,c port=1,2 user=secret",
        "host='db secret",
        "host='db user=secret'",
        "host=/tmp,secret",
        "mysql://secret@db/shop",
        ""
      })
  void invalidFormIsRefusedWithoutQuotingIt(String text) {
    assertThatThrownBy(() -> DatabaseUrl.parse(text, Map.of()))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageNotContaining("secret");
  }

  @Property(seed = "1", tries = 300)
  void anyDatabaseNameSurvivesBothForms(
      @ForAll @CharRange(from = ' ', to = 'ÿ') @StringLength(min = 1, max = 20) String name) {
    DatabaseUrl url =
        new DatabaseUrl(
            "db", 6000, name.replace('\u0085', ' '), "app", Map.of("sslmode", "require"));
    String encoded = URLEncoder.encode(url.database(), StandardCharsets.UTF_8).replace("+", "%20");
    assertThat(DatabaseUrl.parse(url.formatConnectionString())).isEqualTo(url);
    assertThat(DatabaseUrl.parse("postgresql://app@db:6000/" + encoded + "?sslmode=require"))
        .isEqualTo(url);
  }
}
