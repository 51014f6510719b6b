package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.SqlSession;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The manual's JDBC URL with both hosts. */
final class JdbcRouteIT {
  private static final String DATABASE = "jdbc_route";

  @Test
  void firstConnectionAfterEachSwitchReachesTheOpenSite() throws Exception {
    Matcher example =
        Pattern.compile("`jdbc:postgresql://[^/]*,[^/]*/shop([^`]*)`")
            .matcher(Files.readString(Path.of("../docs/guide/routing.md")));
    assertThat(example.find()).isTrue();
    TestServer serverA = TestServer.getShared(Site.A);
    TestServer serverB = TestServer.getShared(Site.B);
    String url =
        "jdbc:postgresql://127.0.0.1:%s,127.0.0.1:%s/%s%s"
            .formatted(serverA.port, serverB.port, DATABASE, example.group(1));
    // Any later login of this JVM would make pgJDBC forget that a host has refused one.
    try (SqlSession adminA = serverA.connect("postgres", "admin");
        SqlSession adminB = serverB.connect("postgres", "admin")) {
      adminA.execute("CREATE DATABASE " + DATABASE);
      adminB.execute("CREATE DATABASE " + DATABASE);
      for (Site site : List.of(Site.A, Site.B, Site.A)) {
        (site == Site.A ? adminA : adminB)
            .execute("GRANT CONNECT ON DATABASE " + DATABASE + " TO PUBLIC");
        (site == Site.A ? adminB : adminA)
            .execute("REVOKE CONNECT ON DATABASE " + DATABASE + " FROM PUBLIC");
        try (Connection connection = DriverManager.getConnection(url, "app", TestServer.PASSWORD);
            Statement statement = connection.createStatement();
            ResultSet rows = statement.executeQuery("SELECT inet_server_port()")) {
          assertThat(rows.next()).isTrue();
          assertThat(rows.getInt(1)).isEqualTo(TestServer.getShared(site).port);
        }
      }
    } finally {
      serverA.releaseDatabase(DATABASE);
      serverB.releaseDatabase(DATABASE);
    }
  }
}
