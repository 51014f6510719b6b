package io.twoshape.testkit.postgres.local;

import io.twoshape.core.cluster.Site;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import org.postgresql.util.PasswordUtil;

/**
 * What a process needs to log in to the databases.
 *
 * @param password that of every role
 * @param scramSecret equal at all servers, so that PgBouncer can pass a client's login on
 * @param hostsFile makes localhost the address of site B; see {@link SiteServer}
 */
record Credentials(String password, String scramSecret, Path hostsFile) {
  static Credentials createRandom(Path hostsFile) {
    String password = UUID.randomUUID().toString();
    return new Credentials(
        password, PasswordUtil.encodeScramSha256(password.toCharArray()), hostsFile);
  }

  Map<String, String> createEnvironment(Site site) {
    return site == Site.A
        ? Map.of("PGPASSWORD", password)
        : Map.of(
            "PGPASSWORD",
            password,
            "JDK_JAVA_OPTIONS",
            "\"-Djdk.net.hosts.file=" + hostsFile + "\"");
  }
}
