package io.twoshape.postgres;

import com.google.common.collect.ImmutableList;
import com.google.common.io.Resources;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.nio.charset.StandardCharsets;

/**
 * A local server with the roles, grants and restrictions of a managed service. The providers patch
 * their servers, so the superuser admin does what only a patched server lets an administrator do.
 */
enum Imitation {
  RDS("postgres", "rds_superuser", "rdsadmin", "lc_monetary = 'C.UTF-8'", "rds"),
  AURORA("root", "rds_superuser", "rdsadmin", "lc_monetary = 'C.UTF-8'", "rds", "aurora"),
  CLOUD_SQL(
      "postgres", "cloudsqlsuperuser", "cloudsqladmin", "lc_monetary = 'C.UTF8'", "cloud_sql"),
  AZURE(
      "azureadmin",
      "azure_pg_admin",
      "azuresu",
      "lc_monetary = 'C.utf8'\nmax_slot_wal_keep_size = -1",
      "azure");

  final String administrator;
  final String group;
  final String superuser;
  private final String settings;
  private final ImmutableList<String> scriptNames;

  Imitation(
      String administrator,
      String group,
      String superuser,
      String settings,
      String... scriptNames) {
    this.administrator = administrator;
    this.group = group;
    this.superuser = superuser;
    this.settings = settings;
    this.scriptNames = ImmutableList.<String>builder().add("common").add(scriptNames).build();
  }

  /** Returns a server on which the administrator has created the roles owner, app and twoshape. */
  TestServer createServer(int version, String additionalSettings) throws Exception {
    TestServer server =
        TestServer.createWithoutRoles(version, settings + "\n" + additionalSettings);
    String password = Sql.quoteText(TestServer.PASSWORD);
    try (SqlSession template = server.connect("template1", "admin")) {
      template.execute("SET search_path = public");
      for (String name : scriptNames) {
        template.executeVerbatim(
            Resources.toString(
                    Resources.getResource(Imitation.class, "providers/" + name + ".sql"),
                    StandardCharsets.UTF_8)
                .replace("$PASSWORD", password)
                .replace("$ADMINISTRATOR", administrator));
      }
    }
    runAsAdministrator(
        server,
        """
        CREATE ROLE owner LOGIN PASSWORD %1$s; CREATE ROLE app LOGIN PASSWORD %1$s; GRANT owner TO CURRENT_USER;
        CREATE ROLE twoshape LOGIN PASSWORD %1$s IN ROLE owner
        """
            .formatted(password));
    return server;
  }

  /** Gives role twoshape what the manual names. */
  void grantPrivileges(TestServer server) {
    runAsAdministrator(server, "GRANT " + group + (this == AZURE ? ", app" : "") + " TO twoshape");
    try (SqlSession admin = server.connect("postgres", "admin")) {
      admin.execute("ALTER ROLE twoshape REPLICATION");
    }
  }

  void runAsAdministrator(TestServer server, String sql) {
    try (SqlSession session = server.connect("postgres", administrator)) {
      session.execute(sql);
    }
  }
}
