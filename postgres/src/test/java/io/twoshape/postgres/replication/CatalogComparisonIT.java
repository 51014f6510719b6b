package io.twoshape.postgres.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.twoshape.core.cluster.Site;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class CatalogComparisonIT {
  @AutoClose private final SqlSession target = connectToNewDatabase(Site.B);
  private final Map<String, CatalogComparison.Definition> expected;

  CatalogComparisonIT() throws Exception {
    try (SqlSession source = connectToNewDatabase(Site.A)) {
      String schema =
          Resources.toString(
              Resources.getResource(TestServer.class, "varied-schema.sql"), StandardCharsets.UTF_8);
      runAsOwner(source, "DO " + Sql.quoteText("BEGIN EXECUTE " + Sql.quoteText(schema) + "; END"));
      source.execute(
          "ALTER DATABASE "
              + source.getUrl().database()
              + " SET standard_conforming_strings = off");
      expected = CatalogComparison.readObjects(source);
      target.execute(
          DriverSchema.formatCreation("", 0, 0, false) + "SELECT twoshape.run_script(?)",
          SchemaDump.dumpSchema(source));
      target.close();
    }
  }

  @Test
  void restoredSchemaIsEqualAlthoughItsExpressionsPrintDifferently() {
    assertThat(CatalogComparison.readObjects(target)).isNotEqualTo(expected);
    assertThat(CatalogComparison.listDifferences(expected, target)).isEmpty();
  }

  @Test
  void routineStatementsKeepTheHash() {
    target.execute(
        "CREATE SCHEMA twoshape_table_1; CREATE FUNCTION twoshape_table_1.translate_row() RETURNS int RETURN 1");
    List<String> hash = readHash();
    target.execute("COMMENT ON FUNCTION twoshape_table_1.translate_row IS '{}'");
    runAsOwner(
        target,
        "CREATE TEMPORARY TABLE scratch (id serial PRIMARY KEY, text text CHECK (text <> '')); TRUNCATE children RESTART IDENTITY; ANALYZE notes");
    target.execute("VACUUM FULL public.notes");
    assertThat(readHash()).isEqualTo(hash);
    assertThat(CatalogComparison.listDifferences(expected, target)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          view public.deliverable|CREATE OR REPLACE VIEW deliverable AS SELECT id, 'a' AS source FROM parcels
          view public.deliverable|ALTER VIEW deliverable SET (security_invoker)
          table public.parcels|ALTER TABLE parcels ENABLE ROW LEVEL SECURITY
          policy own|ALTER POLICY own ON parcels USING (status IN ('new', 'lost'))
          policy own|ALTER POLICY own ON parcels TO app
          function public.read_secret|CREATE OR REPLACE FUNCTION read_secret() RETURNS text SECURITY DEFINER RETURN 'other'
          function public.read_secret|ALTER FUNCTION read_secret SECURITY INVOKER
          EXECUTE on function public.read_secret() to app|REVOKE ALL ON FUNCTION read_secret FROM app
          USAGE on schema|REVOKE ALL ON SCHEMA "Odd. schema" FROM app
          UPDATE on column public.notes.note|GRANT UPDATE (note) ON notes TO app
          future objects|ALTER DEFAULT PRIVILEGES IN SCHEMA public REVOKE ALL ON TABLES FROM app
          the owner of table public.notes|RESET ROLE; ALTER TABLE notes OWNER TO twoshape
          sequence public.blocks|ALTER SEQUENCE blocks INCREMENT BY 50
          sequence public.blocks|ALTER SEQUENCE blocks OWNED BY notes.id
          constraint parent_key|ALTER TABLE children DROP CONSTRAINT parent_key, ADD CONSTRAINT parent_key FOREIGN KEY (parent) REFERENCES parcels
          constraint size_check|ALTER TABLE parcels DROP CONSTRAINT size_check, ADD CONSTRAINT size_check CHECK (size < 100)
          constraint known|ALTER DOMAIN code DROP CONSTRAINT known
          table public.events_1|ALTER TABLE events ATTACH PARTITION events_1 FOR VALUES FROM (0) TO (10)
          table public.heirs|ALTER TABLE heirs NO INHERIT children
          rule ignore|CREATE OR REPLACE RULE ignore AS ON DELETE TO parcels DO INSTEAD NOTHING
          trigger keep|CREATE OR REPLACE TRIGGER keep BEFORE UPDATE ON parcels FOR EACH ROW WHEN (NEW.size > 1) EXECUTE FUNCTION keep_row()
          index public.open_parcels|DROP INDEX open_parcels; CREATE UNIQUE INDEX open_parcels ON parcels (lower(label), size DESC) INCLUDE (feeling) WHERE status = 'new'
          column public.parcels.id|ALTER TABLE parcels ALTER id SET GENERATED ALWAYS
          column public.parcels.label|ALTER TABLE parcels ALTER label TYPE text
          type public.mood|ALTER TYPE mood ADD VALUE 'c' BEFORE 'a'
          aggregate public.total|CREATE OR REPLACE AGGREGATE total(int) (sfunc = int4pl, stype = int, initcond = 1)
          operator public.===|DROP OPERATOR === (int, int); CREATE OPERATOR === (function = int4ne, leftarg = int, rightarg = int)
          cast (public.mood AS integer)|DROP CAST (mood AS int); CREATE CAST (mood AS int) WITH INOUT AS IMPLICIT
          configuration public.words|ALTER TEXT SEARCH CONFIGURATION words ALTER MAPPING FOR word WITH simple
          extension hstore|CREATE EXTENSION hstore
          index public.open_parcels|ALTER INDEX open_parcels SET (fillfactor = 50)
          the comment of|COMMENT ON COLUMN parcels.size IS 'in mm'
          """)
  void changeIsNamedAndChangesTheHash(String expectedName, String change) {
    List<String> hash = readHash();
    List<String> differences =
        target.callAndRollBack(
            () -> {
              runAsOwner(target, change);
              assertThat(readHash()).isNotEqualTo(hash);
              return CatalogComparison.listDifferences(expected, target);
            });
    assertThat(differences).anyMatch(name -> name.contains(expectedName));
  }

  @Test
  void extensionIsRestoredWithItsVersionAndOwner() {
    assertThat(
            target.queryTexts(
                "SELECT extversion || ' ' || extowner::regrole FROM pg_extension WHERE extname = 'citext'"))
        .containsExactly("1.5 owner");
  }

  @Test
  void extensionThatOnlyTheSourceUpdatedIsNamed() {
    List<String> hash = readHash();
    Map<String, CatalogComparison.Definition> updated =
        target.callAndRollBack(
            () -> {
              runAsOwner(target, "ALTER EXTENSION citext UPDATE");
              assertThat(readHash()).isNotEqualTo(hash);
              // No statement would downgrade the target.
              assertThat(CatalogComparison.listDifferences(expected, target)).isEmpty();
              return CatalogComparison.readObjects(target);
            });
    assertThat(CatalogComparison.listDifferences(updated, target))
        .containsExactly("the version of extension citext");
  }

  @Test
  @ExpectedFailure("Expecting actual not to be empty")
  void differenceInAColumnsStorageIsNamed() {
    assertThat(
            target.<List<String>>callAndRollBack(
                () -> {
                  runAsOwner(target, "ALTER TABLE notes ALTER note SET STORAGE EXTERNAL");
                  return CatalogComparison.listDifferences(expected, target);
                }))
        .isNotEmpty();
  }

  private List<String> readHash() {
    return target.queryTexts("SELECT twoshape.hash_catalog()");
  }

  private static void runAsOwner(SqlSession session, String sql) {
    session.execute(
        "SET ROLE owner; SET search_path = public; "
            + sql
            + "; RESET ROLE; SET search_path = pg_catalog, pg_temp");
  }

  private static SqlSession connectToNewDatabase(Site site) throws Exception {
    TestServer server = TestServer.getShared(site);
    return server.connect(server.createDatabase(), "twoshape");
  }
}
