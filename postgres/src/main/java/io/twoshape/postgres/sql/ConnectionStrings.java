package io.twoshape.postgres.sql;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.twoshape.server.config.ConfigurationException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits libpq's two forms of a connection string into settings. No error quotes the text. */
final class ConnectionStrings {
  private static final Pattern URI =
      Pattern.compile(
          "postgres(?:ql)?://(?:(?<user>[^@/:]*)(?<password>:[^@/]*)?@)?(?<hosts>[^@/?]*)(?:/(?<database>[^?]*))?(?:\\?(?<query>.*))?");
  private static final Pattern ADDRESS =
      Pattern.compile("(?:\\[(?<ipv6>[^\\]]+)]|(?<name>[^:\\[\\]]*))(?::(?<port>[^:]*))?");
  private static final Pattern SETTING =
      Pattern.compile(
          "\\G\\s*(\\w+)\\s*=\\s*(?:'((?:[^'\\\\]|\\\\.)*+)'|(?!')((?:[^\\s\\\\]|\\\\.)*+))\\s*");

  private ConnectionStrings() {}

  /** Returns the settings that have a value, or throws {@link ConfigurationException}. */
  static Map<String, String> parseSettings(String text) {
    Matcher uri = URI.matcher(text);
    Map<String, String> settings = uri.matches() ? parseUri(uri) : parseKeywords(text);
    settings.values().removeIf(String::isEmpty);
    return settings;
  }

  private static Map<String, String> parseUri(Matcher uri) {
    Map<String, String> settings = new TreeMap<>();
    List<String> hosts = new ArrayList<>();
    List<String> ports = new ArrayList<>();
    for (String entry : Splitter.on(',').split(uri.group("hosts"))) {
      Matcher address = ADDRESS.matcher(entry);
      if (!address.matches()) {
        throw createFormError();
      }
      hosts.add(decodeText(address.group(address.group("ipv6") == null ? "name" : "ipv6")));
      ports.add(decodeText(address.group("port")));
    }
    settings.put("host", String.join(",", hosts));
    settings.put("port", String.join(",", ports));
    settings.put("user", decodeText(uri.group("user")));
    settings.put("password", Strings.nullToEmpty(uri.group("password")));
    settings.put("dbname", decodeText(uri.group("database")));
    for (String pair :
        Splitter.on('&').omitEmptyStrings().split(Strings.nullToEmpty(uri.group("query")))) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(pair);
      if (parts.size() != 2) {
        throw createFormError();
      }
      settings.put(decodeText(parts.getFirst()), decodeText(parts.getLast()));
    }
    return settings;
  }

  private static Map<String, String> parseKeywords(String text) {
    Map<String, String> settings = new TreeMap<>();
    int endIndex = 0;
    for (Matcher setting = SETTING.matcher(text); setting.find(); endIndex = setting.end()) {
      String value = setting.group(setting.group(2) == null ? 3 : 2);
      settings.put(setting.group(1), value.replaceAll("\\\\(.)", "$1"));
    }
    if (settings.isEmpty() || endIndex < text.length()) {
      throw createFormError();
    }
    return settings;
  }

  /** Unlike in a form, a plus sign is no space. */
  private static String decodeText(@Nullable String text) {
    try {
      return URLDecoder.decode(
          Strings.nullToEmpty(text).replace("+", "%2B"), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException("a % in a database URL must precede two hexadecimal digits");
    }
  }

  private static ConfigurationException createFormError() {
    return new ConfigurationException(
        "a database URL must have the form postgresql://USER@HOST[:PORT]/DATABASE, or 'host=HOST dbname=DATABASE'");
  }
}
