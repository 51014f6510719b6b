package io.twoshape.postgres.function;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Finds the functions that depend on the positions of a table's columns, or on which names it has.
 * Both differ in the view, and in the table after contract. PostgreSQL keeps only the text of such
 * a function, and resolves its names by each caller's search_path.
 */
public record PositionalFunctions(SqlSession session, String qualifiedName, ShapeChange change) {
  private static final String CANDIDATES =
      """
      WITH plan (table_id, view_schema) AS (SELECT ?::regclass, ?::text),
      triggers AS (SELECT tgfoid FROM plan, pg_trigger WHERE tgrelid = table_id OR tgrelid IN (SELECT relid FROM plan, pg_partition_tree(table_id)))
      SELECT pg_proc.oid::regprocedure::text, lanname, prosrc, coalesce(proconfig::text, '') !~ 'search_path' OR strpos(proconfig::text, view_schema) > 0,
        pg_proc.oid IN (TABLE triggers), lanname = 'sql' AND prorettype <> 'void'::regtype,
        prorettype IN (reltype, typarray) OR EXISTS (SELECT FROM unnest(proallargtypes, proargmodes) AS parameters (type_id, mode) WHERE type_id IN (reltype, typarray) AND mode <> 'i'),
        ARRAY(SELECT name FROM unnest(proargnames, proargmodes) AS parameters (name, mode) WHERE name <> '' AND (lanname <> 'sql' OR coalesce(mode, 'i') NOT IN ('o', 't')))
      FROM plan JOIN pg_class ON pg_class.oid = table_id JOIN pg_type ON pg_type.oid = reltype, pg_proc JOIN pg_language ON pg_language.oid = prolang
      WHERE pg_proc.oid >= 16384 AND lanname NOT IN ('c', 'internal') AND (SELECT nspname FROM pg_namespace WHERE pg_namespace.oid = pronamespace) !~ '^(pg_|information_schema$|twoshape)'
        AND (prosrc ~* regexp_replace(relname, '\\W', '.+', 'g') OR pg_proc.oid IN (TABLE triggers))
      ORDER BY 1
      """;

  private record Analysis(StoredFunction function, SetMultimap<String, String> columnsByRelation) {}

  /** The gate repeats this check every second for each shard. */
  private static final LoadingCache<StoredFunction, Set<String>> NAMES =
      createCache(StoredFunction::listNames);

  private static final LoadingCache<Analysis, Optional<Finding>> FINDINGS =
      createCache(analysis -> analysis.function().findBlocker(analysis.columnsByRelation()));

  public List<Finding> listFindings() {
    List<StoredFunction> functions =
        session.queryRows(
            CANDIDATES,
            row ->
                new StoredFunction(
                    row.getString(1),
                    row.getString(2),
                    row.getString(3),
                    row.getBoolean(4),
                    row.getBoolean(5),
                    row.getBoolean(6),
                    row.getBoolean(7),
                    SqlSession.readTexts(row, 8),
                    change),
            qualifiedName,
            change.viewSchema());
    SetMultimap<String, String> columnsByRelation = readColumns(functions);
    List<Finding> findings = new ArrayList<>();
    for (StoredFunction function : functions) {
      SetMultimap<String, String> columns = HashMultimap.create();
      NAMES
          .getUnchecked(function)
          .forEach(name -> columns.putAll(name, columnsByRelation.get(name)));
      FINDINGS.getUnchecked(new Analysis(function, columns)).ifPresent(findings::add);
    }
    return findings;
  }

  private SetMultimap<String, String> readColumns(List<StoredFunction> functions) {
    SetMultimap<String, String> columnsByRelation = HashMultimap.create();
    session
        .queryRows(
            "SELECT relname, attname FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid WHERE relname = ANY (?::name[]) AND reltype <> 0 AND attnum > 0",
            row -> Map.entry(row.getString(1), row.getString(2)),
            functions.stream().map(NAMES::getUnchecked).flatMap(Set::stream).distinct().toList())
        .forEach(column -> columnsByRelation.put(column.getKey(), column.getValue()));
    return columnsByRelation;
  }

  private static <K, V> LoadingCache<K, V> createCache(Function<K, V> loader) {
    return CacheBuilder.newBuilder()
        .expireAfterAccess(Duration.ofMinutes(1))
        .build(CacheLoader.from(loader::apply));
  }
}
