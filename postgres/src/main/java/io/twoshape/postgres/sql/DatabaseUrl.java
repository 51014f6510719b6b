package io.twoshape.postgres.sql;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import io.twoshape.server.config.ConfigurationException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.postgresql.ssl.DefaultJavaSSLFactory;

/**
 * The address of one database. It never holds a password.
 *
 * @param addresses the servers of which one is the primary
 * @param parameters the other settings, under libpq's names
 */
public record DatabaseUrl(
    List<Address> addresses, String database, String user, Map<String, String> parameters) {
  /** {@code host} is a name, an IP address without brackets, or the directory of a Unix socket. */
  public record Address(String host, int port) {
    boolean isUnixSocket() {
      return host.startsWith("/");
    }

    /** pgJDBC's password lookup and its TLS check take a socket's host to be localhost. */
    String getJdbcHost() {
      return isUnixSocket() ? "localhost" : formatHost();
    }

    @Override
    public String toString() {
      return formatHost() + ":" + port;
    }

    private String formatHost() {
      return host.contains(":") ? "[" + host + "]" : host;
    }
  }

  private static final int DEFAULT_PORT = 5432;
  private static final String DEFAULT_SOCKET_DIRECTORY = "/var/run/postgresql";

  /** pgJDBC's name for each libpq parameter that the driver passes on. */
  private static final Map<String, String> JDBC_NAMES =
      Map.of(
          "sslmode", "sslmode",
          "sslrootcert", "sslrootcert",
          "sslcert", "sslcert",
          "sslkey", "sslkey",
          "sslnegotiation", "sslNegotiation",
          "channel_binding", "channelBinding",
          "gssencmode", "gssEncMode",
          "options", "options");

  /**
   * Such a parameter replaces the one without this prefix when the other site's server connects.
   */
  private static final String SUBSCRIPTION_PREFIX = "subscription_";

  private static final Set<String> SUBSCRIPTION_NAMES =
      Stream.of("host", "port", "sslmode", "sslrootcert", "sslcert", "sslkey")
          .map(SUBSCRIPTION_PREFIX::concat)
          .collect(Collectors.toUnmodifiableSet());

  /** An application's URL often has these. The driver chooses its own values. */
  private static final Set<String> IGNORED_NAMES =
      Set.of(
          "application_name",
          "fallback_application_name",
          "client_encoding",
          "connect_timeout",
          "keepalives",
          "keepalives_idle",
          "keepalives_interval",
          "keepalives_count",
          "tcp_user_timeout",
          "target_session_attrs",
          "load_balance_hosts");

  public DatabaseUrl(
      String host, int port, String database, String user, Map<String, String> parameters) {
    this(List.of(new Address(host, port)), database, user, parameters);
  }

  /**
   * Parses a libpq connection string, with libpq's defaults and environment variables. Throws a
   * {@link ConfigurationException} that does not quote {@code text}.
   */
  public static DatabaseUrl parse(String text) {
    return parse(text, System.getenv());
  }

  static DatabaseUrl parse(String text, Map<String, String> environment) {
    Map<String, String> settings = ConnectionStrings.parseSettings(text);
    if (settings.containsKey("password") || settings.containsKey("sslpassword")) {
      throw new ConfigurationException(
          "a database URL must not contain a password; use ~/.pgpass, PGPASSFILE or PGPASSWORD");
    }
    new ClientEnvironment(environment).addDefaults(settings);
    UnaryOperator<String> removeSetting = name -> Strings.nullToEmpty(settings.remove(name));
    List<Address> addresses =
        parseAddresses(removeSetting.apply("host"), removeSetting.apply("port"));
    String user = applyDefault(removeSetting.apply("user"), System.getProperty("user.name"));
    String database = applyDefault(removeSetting.apply("dbname"), user);
    settings.keySet().removeAll(IGNORED_NAMES);
    Set<String> supportedNames = Sets.union(JDBC_NAMES.keySet(), SUBSCRIPTION_NAMES);
    if (!supportedNames.containsAll(settings.keySet())) {
      throw new ConfigurationException(
          "a database URL has an unsupported parameter; expected host, port, user, dbname or one of "
              + new TreeSet<>(supportedNames));
    }
    return new DatabaseUrl(addresses, database, user, settings);
  }

  /** Returns the password of the {@link #getSingleAddress only address}. */
  public Optional<String> findPassword() {
    return ClientEnvironment.CURRENT.findPassword(getSingleAddress(), database, user);
  }

  DatabaseUrl selectAddress(Address address) {
    return new DatabaseUrl(List.of(address), database, user, parameters);
  }

  /** Returns the URL of a session that starts with the server's own defaults. */
  public DatabaseUrl removeOptions() {
    return new DatabaseUrl(
        addresses, database, user, Maps.filterKeys(parameters, name -> !name.equals("options")));
  }

  /** Returns a libpq connection string without the password. */
  public String formatConnectionString() {
    return formatSettings(getClientSettings());
  }

  /**
   * As {@link #formatConnectionString}, for the server of the other site. Of several hosts it names
   * only {@code primary}, because a subscription has one password, and no connection timeout.
   */
  public String formatSubscriberConnectionString(Address primary) {
    return formatSettings(getSubscriberSettings(primary));
  }

  /** Returns the addresses in {@link #formatSubscriberConnectionString}. */
  public List<Address> listSubscriberAddresses(Address primary) {
    Map<String, String> values = getSubscriberSettings(primary);
    return parseAddresses(values.getOrDefault("host", ""), values.getOrDefault("port", ""));
  }

  private Map<String, String> getSubscriberSettings(Address primary) {
    Map<String, String> values = getClientSettings();
    // A list replaces the URL's list item by item.
    if (!parameters.getOrDefault("subscription_host", "").contains(",")
        && !parameters.getOrDefault("subscription_port", "").contains(",")) {
      values.putAll(selectAddress(primary).getClientSettings());
    }
    Maps.filterKeys(parameters, SUBSCRIPTION_NAMES::contains)
        .forEach((name, value) -> values.put(name.substring(SUBSCRIPTION_PREFIX.length()), value));
    return values;
  }

  private Map<String, String> getClientSettings() {
    Map<String, String> values =
        new TreeMap<>(Maps.filterKeys(parameters, JDBC_NAMES::containsKey));
    values.put("host", addresses.stream().map(Address::host).collect(Collectors.joining(",")));
    values.put(
        "port",
        addresses.stream()
            .map(address -> Integer.toString(address.port()))
            .collect(Collectors.joining(",")));
    values.putAll(Map.of("dbname", database, "user", user, "connect_timeout", "5"));
    if (addresses.size() > 1) {
      values.put("target_session_attrs", "primary");
    }
    return values;
  }

  private static String formatSettings(Map<String, String> values) {
    return values.entrySet().stream()
        .map(entry -> formatSetting(entry.getKey(), entry.getValue()))
        .collect(Collectors.joining(" "));
  }

  /** Returns one setting of a libpq connection string. */
  public static String formatSetting(String name, String value) {
    return name + "='" + value.replace("\\", "\\\\").replace("'", "\\'") + "'";
  }

  /** Returns the only address, for PgBouncer, which cannot choose the primary among several. */
  public Address getSingleAddress() {
    if (addresses.size() > 1) {
      throw new ConfigurationException(
          "database "
              + this
              + " has several hosts, but PgBouncer needs one name that leads to the primary");
    }
    return addresses.getFirst();
  }

  /** See {@link #getSingleAddress}. */
  public String host() {
    return getSingleAddress().host();
  }

  /** See {@link #getSingleAddress}. */
  public int port() {
    return getSingleAddress().port();
  }

  /**
   * Returns the parameters for the {@link #getSingleAddress only address}, under pgJDBC's names.
   */
  public Map<String, String> getJdbcProperties() {
    Map<String, String> properties = new TreeMap<>();
    Maps.filterKeys(parameters, JDBC_NAMES::containsKey)
        .forEach(
            (name, value) -> properties.put(Objects.requireNonNull(JDBC_NAMES.get(name)), value));
    Address address = getSingleAddress();
    if (address.isUnixSocket()) {
      properties.put("socketFactory", UnixSocketFactory.class.getName());
      properties.put("socketFactoryArg", address.host() + "/.s.PGSQL." + address.port());
      // As in libpq, a local socket is never encrypted.
      properties.put("sslmode", "disable");
    } else if (properties.remove("sslrootcert", "system")) {
      properties.put("sslfactory", DefaultJavaSSLFactory.class.getName());
      properties.put("sslmode", "verify-full");
    } else {
      ClientEnvironment.CURRENT.applyRootCertificate(properties);
      ClientEnvironment.CURRENT.applyClientCertificate(properties);
    }
    return properties;
  }

  @Override
  public String toString() {
    return Joiner.on(',').join(addresses) + "/" + database;
  }

  private static List<Address> parseAddresses(String hostList, String portList) {
    List<String> hosts = Splitter.on(',').splitToList(hostList);
    List<String> ports = Splitter.on(',').splitToList(portList);
    if (ports.size() != 1 && ports.size() != hosts.size()) {
      throw new ConfigurationException(
          "a database URL has %s hosts and %s ports".formatted(hosts.size(), ports.size()));
    }
    List<Address> addresses = new ArrayList<>();
    for (int index = 0; index < hosts.size(); index++) {
      String portText = ports.get(index % ports.size());
      Integer port = Ints.tryParse(applyDefault(portText, Integer.toString(DEFAULT_PORT)));
      if (port == null || port < 1 || port > 65_535) {
        throw new ConfigurationException(
            "the port in a database URL must be a number from 1 to 65535");
      }
      String host = applyDefault(hosts.get(index), DEFAULT_SOCKET_DIRECTORY);
      // A host is also written to PgBouncer's configuration.
      if (!host.matches("[\\w./:%-]+")) {
        throw new ConfigurationException(
            "the host in a database URL must be a name, an IP address or a directory without spaces");
      }
      addresses.add(new Address(host, port));
    }
    if (addresses.size() > 1 && addresses.stream().anyMatch(Address::isUnixSocket)) {
      throw new ConfigurationException("a database URL with a Unix socket can have no other host");
    }
    return List.copyOf(addresses);
  }

  private static String applyDefault(String value, String defaultValue) {
    return value.isEmpty() ? defaultValue : value;
  }
}
