package io.twoshape.postgres.sql;

import com.google.common.base.Strings;
import io.twoshape.server.config.ConfigurationException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.postgresql.PGEnvironment;
import org.postgresql.jdbcurlresolver.PgPassParser;

/**
 * libpq's environment variables and default files. They are applied to a URL once, so that pgJDBC,
 * PostgreSQL's programs and a subscription all get the same settings.
 */
record ClientEnvironment(Map<String, String> variables) {
  static final ClientEnvironment CURRENT = new ClientEnvironment(System.getenv());

  private static final Map<String, String> VARIABLES_BY_PARAMETER =
      Map.ofEntries(
          Map.entry("host", "PGHOST"),
          Map.entry("port", "PGPORT"),
          Map.entry("user", "PGUSER"),
          Map.entry("dbname", "PGDATABASE"),
          Map.entry("sslmode", "PGSSLMODE"),
          Map.entry("sslrootcert", "PGSSLROOTCERT"),
          Map.entry("sslcert", "PGSSLCERT"),
          Map.entry("sslkey", "PGSSLKEY"),
          Map.entry("sslnegotiation", "PGSSLNEGOTIATION"),
          Map.entry("channel_binding", "PGCHANNELBINDING"),
          Map.entry("gssencmode", "PGGSSENCMODE"));

  /** With these, libpq would choose another server or check it more strictly than pgJDBC. */
  private static final List<String> UNSUPPORTED_VARIABLES =
      List.of(
          "PGHOSTADDR",
          "PGSERVICE",
          "PGREQUIREAUTH",
          "PGREQUIREPEER",
          "PGREQUIRESSL",
          "PGSSLCERTMODE",
          "PGSSLCRL",
          "PGSSLCRLDIR",
          "PGSSLMINPROTOCOLVERSION",
          "PGSSLMAXPROTOCOLVERSION");

  /** Debian's wrapper selects a program's version by these. A connection string overrides them. */
  private static final Set<String> WRAPPER_VARIABLES = Set.of("PGCLUSTER", "PGHOST", "PGPORT");

  static {
    // pgJDBC would look in the account's home directory, where libpq prefers HOME.
    Path file = CURRENT.resolveHomeFile(".pgpass");
    if (CURRENT.findValue("PGPASSFILE").isEmpty() && Files.exists(file)) {
      System.getProperties()
          .putIfAbsent(PGEnvironment.ORG_POSTGRESQL_PGPASSFILE.getName(), file.toString());
    }
  }

  /** Adds the parameters that {@code settings} lacks, or throws {@link ConfigurationException}. */
  void addDefaults(Map<String, String> settings) {
    for (String variable : UNSUPPORTED_VARIABLES) {
      if (findValue(variable).isPresent()) {
        throw new ConfigurationException(
            "twoshape does not support the environment variable " + variable + "; unset it");
      }
    }
    VARIABLES_BY_PARAMETER.forEach(
        (name, variable) ->
            findValue(variable).ifPresent(value -> settings.putIfAbsent(name, value)));
  }

  /** Returns the password from PGPASSWORD or the password file. */
  Optional<String> findPassword(DatabaseUrl.Address address, String database, String user) {
    return findValue("PGPASSWORD")
        .or(
            () ->
                Stream.of(address.host(), address.getJdbcHost())
                    .distinct()
                    .map(
                        host ->
                            PgPassParser.getPassword(
                                host, Integer.toString(address.port()), database, user))
                    .filter(Objects::nonNull)
                    .findFirst());
  }

  /** Makes pgJDBC's {@code properties} verify the certificates that libpq would verify. */
  void applyRootCertificate(Map<String, String> properties) {
    String mode = properties.getOrDefault("sslmode", "");
    String rootFile =
        properties.getOrDefault("sslrootcert", resolveHomeFile(".postgresql/root.crt").toString());
    if (mode.startsWith("verify-") || (mode.equals("require") && Files.exists(Path.of(rootFile)))) {
      Path revocationFile = resolveHomeFile(".postgresql/root.crl");
      if (Files.exists(revocationFile)) {
        throw new DatabaseException(
            "twoshape cannot apply the certificate revocation list " + revocationFile);
      }
      properties.put("sslrootcert", rootFile);
      properties.replace("sslmode", "require", "verify-ca");
    }
  }

  /** Makes pgJDBC's {@code properties} present the client certificate that libpq would. */
  void applyClientCertificate(Map<String, String> properties) {
    String certificateFile =
        properties.getOrDefault(
            "sslcert", resolveHomeFile(".postgresql/postgresql.crt").toString());
    String keyFile =
        properties.getOrDefault("sslkey", resolveHomeFile(".postgresql/postgresql.key").toString());
    if (!Files.exists(Path.of(certificateFile))) {
      return;
    }
    try (InputStream input = Files.newInputStream(Path.of(certificateFile))) {
      // A default key that pgJDBC cannot read would also fail a login that needs no certificate.
      if (Files.readString(Path.of(keyFile), StandardCharsets.ISO_8859_1)
          .contains("BEGIN PRIVATE KEY")) {
        Certificate certificate =
            CertificateFactory.getInstance("X.509").generateCertificate(input);
        properties.put("pemKeyAlgorithm", certificate.getPublicKey().getAlgorithm());
        properties.put("sslcert", certificateFile);
        properties.put("sslkey", keyFile);
      }
    } catch (IOException | CertificateException e) {
      // pgJDBC reports a file that the URL names, if the server asks for a certificate.
    }
  }

  /** Leaves a child process no variable that could add a setting to its connection string. */
  static void removeClientVariables(Map<String, String> environment) {
    environment
        .keySet()
        .removeIf(name -> name.startsWith("PG") && !WRAPPER_VARIABLES.contains(name));
  }

  private Optional<String> findValue(String variable) {
    return Optional.ofNullable(Strings.emptyToNull(variables.get(variable)));
  }

  private Path resolveHomeFile(String name) {
    return Path.of(findValue("HOME").orElse(System.getProperty("user.home")), name);
  }

  /** The variables may include a password. */
  @Override
  public String toString() {
    return "ClientEnvironment";
  }
}
