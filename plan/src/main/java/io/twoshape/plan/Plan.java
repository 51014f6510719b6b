package io.twoshape.plan;

import com.google.common.hash.Hashing;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.plan.input.Suggestions;
import io.twoshape.plan.input.TextFiles;
import io.twoshape.plan.input.YamlNode;
import io.twoshape.plan.operation.CelVersions;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import io.twoshape.plan.operation.RenameTable;
import io.twoshape.plan.operation.ReplaceDependents;
import io.twoshape.plan.operation.SetPrimaryKey;
import io.twoshape.plan.operation.WidenInteger;
import io.twoshape.plan.spi.Translator;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a parsed plan file that concerns one table. A site-only plan has no operations, and
 * {@code to} equals {@code from}.
 *
 * @param targetSite null for a schema-only plan
 * @param tableCount the number of tables in the plan file
 * @param document locates errors that are found when the plan meets its table
 */
public record Plan(
    String name,
    String table,
    String from,
    String to,
    @Nullable Site targetSite,
    Access access,
    List<PlanOperation> operations,
    String text,
    int tableCount,
    YamlNode document) {
  /** The {@code table} of a site-only plan that names none. No real table can have this name. */
  public static final String WHOLE_DATABASE = "(all)";

  private static final String WHOLE_DATABASE_SHAPE = "current";
  private static final int HASH_LENGTH = 16;

  public static Plan load(Path file) {
    return parse(file.toString(), TextFiles.read(file));
  }

  public static List<Plan> loadTables(Path file) {
    return parseTables(file.toString(), TextFiles.read(file));
  }

  /** As {@link #parseTables}, for the row store, which refuses a plan of several tables. */
  public static Plan parse(String fileName, String text) {
    return requireOneTable(parseTables(fileName, text));
  }

  public static Plan requireOneTable(List<Plan> plans) {
    if (plans.size() > 1) {
      throw plans
          .get(1)
          .document
          .createError(
              "only PostgreSQL supports several 'tables' in one plan; give each table its own plan");
    }
    return plans.getFirst();
  }

  /**
   * Returns the plan of each table, in file order. Validates all that needs no table, or throws
   * {@link InvalidInputException}. A translator that the plan does not pin has its newest version.
   */
  public static List<Plan> parseTables(String fileName, String text) {
    YamlNode root = YamlNode.parse(fileName, text);
    List<YamlNode> documents = PlanDocuments.splitDocument(root);
    List<Plan> plans =
        documents.stream()
            .map(
                document ->
                    parseDocument(
                        document,
                        text,
                        documents.size(),
                        translator -> Translators.resolveName(translator).lastKey(),
                        CelVersions.ALL.getLast()))
            .toList();
    String[] translatorNames =
        plans.stream()
            .flatMap(plan -> plan.getTranslatorVersions().keySet().stream())
            .distinct()
            .toArray(String[]::new);
    root.find("translator_versions").ifPresent(versions -> versions.allowKeys(translatorNames));
    return plans;
  }

  private static Plan parseDocument(
      YamlNode root,
      String text,
      int tableCount,
      ToIntFunction<YamlNode> defaultVersion,
      int defaultCelVersion) {
    var _ = Waiver.parseList(root);
    String name = Names.parse(root.get("name"));
    boolean namesTable =
        !root.getList("operations").isEmpty()
            || Stream.of("table", "from", "to").anyMatch(key -> root.find(key).isPresent());
    String table = namesTable ? Names.parse(root.get("table")) : WHOLE_DATABASE;
    String from = namesTable ? Names.parse(root.get("from")) : WHOLE_DATABASE_SHAPE;
    Site targetSite = root.find("target_site").map(site -> site.asEnum(Site.class)).orElse(null);
    Optional<YamlNode> pinnedVersions = root.find("translator_versions");
    Function<YamlNode, Translator> translatorResolver =
        translator ->
            Translators.resolveVersion(
                translator,
                findPinnedVersion(pinnedVersions, translator.asText())
                    .orElseGet(() -> defaultVersion.applyAsInt(translator)));
    int celVersion = findPinnedVersion(pinnedVersions, CelVersions.NAME).orElse(defaultCelVersion);
    List<PlanOperation> operations =
        root.getList("operations").stream()
            .map(item -> PlanOperation.parse(item, translatorResolver, celVersion))
            .toList();
    if (operations.isEmpty() && targetSite == null) {
      throw root.createError("a plan requires 'operations', 'target_site' or both");
    }
    String to =
        operations.isEmpty() && root.find("to").isEmpty() ? from : Names.parse(root.get("to"));
    if (!operations.isEmpty() && to.equals(from)) {
      throw root.get("to").createError("'to' must differ from 'from' in a plan with operations");
    }
    requireDisjointColumns(operations);
    TableDeclarations.parse(root, operations).requireNewColumns(root, operations);
    // A plan of a release before 0.5.0 has no access, and means the view.
    boolean defaultsToTable =
        operations.stream()
                .anyMatch(each -> each instanceof RenameTable || each instanceof WidenInteger)
            || (!operations.isEmpty() && operations.stream().noneMatch(PlanOperation::hasColumns));
    Access access = root.getEnum("access", defaultsToTable ? Access.TABLE : Access.VIEW);
    Plan plan =
        new Plan(name, table, from, to, targetSite, access, operations, text, tableCount, root);
    var _ = plan.findOperation(ReplaceDependents.class);
    var _ = plan.findOperation(RenameTable.class);
    var _ = plan.findOperation(SetPrimaryKey.class);
    return plan;
  }

  /** The result keeps this plan's text, so it serves only for a trial. */
  public Plan withAccess(Access otherAccess) {
    return new Plan(
        name, table, from, to, targetSite, otherAccess, operations, text, tableCount, document);
  }

  /** Prefixes {@code message} with the table's name, if the plan has other tables too. */
  public String locateMessage(String message) {
    String prefix = "table " + table + ": ";
    return tableCount == 1 || message.startsWith(prefix) ? message : prefix + message;
  }

  public TableDeclarations parseDeclarations() {
    return TableDeclarations.parse(document, operations);
  }

  public <T extends PlanOperation> List<T> listOperations(Class<T> type) {
    return operations.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns the operation of a {@code type} that a plan can have only once. */
  public <T extends PlanOperation> Optional<T> findOperation(Class<T> type) {
    List<T> matches = listOperations(type);
    if (matches.size() > 1) {
      throw matches.getLast().getPosition().createError("a plan can have this operation only once");
    }
    return matches.stream().findFirst();
  }

  public List<Waiver> listWaivers() {
    return Waiver.parseList(document);
  }

  /** Returns a prefix of the SHA-256 digest of the plan's text. */
  public String computeHash() {
    return Hashing.sha256()
        .hashString(text, StandardCharsets.UTF_8)
        .toString()
        .substring(0, HASH_LENGTH);
  }

  /** Returns the version of each translator that the plan uses, sorted by name. */
  public Map<String, Integer> getTranslatorVersions() {
    Map<String, Integer> versions = new TreeMap<>();
    operations.forEach(operation -> versions.putAll(operation.getTranslatorVersions()));
    return versions;
  }

  long computeTimeZoneChecksum() {
    return operations.stream().mapToLong(PlanOperation::computeTimeZoneChecksum).sum();
  }

  /**
   * Returns {@code current} with this plan's migration at stage EXPANDED, or throws {@link
   * InvalidInputException} if the plan does not fit it.
   */
  public Table attach(Table current, long attempt) {
    Table source = current.finishMigration();
    return new TableExpansion(bindTable(source), source).createTable(attempt);
  }

  /**
   * Returns {@code current} with this plan in place of its running one, at the same stage, or
   * throws {@link InvalidInputException} if the plan would change a shape or the target site.
   */
  public Table amend(Table current, long attempt) {
    return Amendment.replacePlan(current, this, attempt);
  }

  /**
   * Returns the {@link #amend amendment} of each of {@code running}, the tables that {@code plans}
   * must name.
   */
  public static List<Table> amendTables(List<Plan> plans, List<Table> running, long attempt) {
    requireSameTables(plans, running);
    return plans.stream().map(plan -> plan.amend(plan.selectTable(running), attempt)).toList();
  }

  /** Throws {@link InvalidInputException} unless {@code plans} name the tables {@code running}. */
  public static void requireSameTables(List<Plan> plans, List<Table> running) {
    Amendment.requireSameTables(plans, running);
  }

  /** Returns this plan with the column types of the source shape of {@code current}. */
  public Plan bindTable(Table current) {
    if (!current.name().equals(table)) {
      throw document
          .get("table")
          .createError(Suggestions.describeUnknown("table", table, List.of(current.name())));
    }
    if (!current.shape().name().equals(from)) {
      throw document
          .get("from")
          .createError(
              "'from' is "
                  + from
                  + ", but table "
                  + table
                  + " has shape "
                  + current.shape().name());
    }
    List<PlanOperation> bound = new ArrayList<>();
    for (PlanOperation operation : operations) {
      bound.add(
          operation.bindColumns(
              operation.getSources().stream()
                  .map(source -> resolveColumn(current, source))
                  .toList()));
    }
    return new Plan(
        name, table, from, to, targetSite, access, List.copyOf(bound), text, tableCount, document);
  }

  /**
   * Returns the one of {@code tables} that this plan names, or throws {@link
   * InvalidInputException}.
   */
  public Table selectTable(List<Table> tables) {
    List<String> names = tables.stream().map(Table::name).toList();
    if (!names.contains(table)) {
      throw document.get("table").createError(Suggestions.describeUnknown("table", table, names));
    }
    return tables.get(names.indexOf(table));
  }

  /** Translates a newly inserted source row. Columns that no operation reads are copied. */
  public Row translateUp(Row row) {
    return RowTranslation.translate(operations, Direction.UP, row);
  }

  /** Translates a newly inserted target row. Columns that no operation reads are copied. */
  public Row translateDown(Row row) {
    return RowTranslation.translate(operations, Direction.DOWN, row);
  }

  /** Returns the plan of {@code migration}, bound to {@code table}. */
  public static Plan restore(Table table, Migration migration) {
    return restore(table, migration.describeAttempt());
  }

  /** Returns the plan of an attempt, with the translator versions that it used. */
  public static Plan restore(Table table, Migration.Attempt attempt) {
    ToIntFunction<YamlNode> storedVersion =
        translator ->
            attempt
                .translatorVersions()
                .getOrDefault(translator.asText(), Translators.resolveName(translator).firstKey());
    int celVersion =
        attempt.translatorVersions().getOrDefault(CelVersions.NAME, CelVersions.ALL.getFirst());
    List<YamlNode> documents =
        PlanDocuments.splitDocument(YamlNode.parse(attempt.planName(), attempt.planText()));
    YamlNode document =
        documents.stream()
            .filter(each -> each.getText("table", WHOLE_DATABASE).equals(table.name()))
            .findFirst()
            .orElse(documents.getFirst());
    return parseDocument(document, attempt.planText(), documents.size(), storedVersion, celVersion)
        .bindTable(table);
  }

  static Column resolveColumn(Table table, YamlNode name) {
    if (name.asText().equals(table.key().name())) {
      throw name.createError("a plan cannot change the key column '" + name.asText() + "'");
    }
    Column column = table.shape().findColumn(name.asText());
    if (column == null) {
      throw name.createError(
          Suggestions.describeUnknown("column", name.asText(), table.shape().getColumnNames()));
    }
    return column;
  }

  private static Optional<Integer> findPinnedVersion(
      Optional<YamlNode> pinnedVersions, String name) {
    return pinnedVersions
        .flatMap(versions -> versions.find(name))
        .map(version -> version.asInt(Integer.MIN_VALUE, Integer.MAX_VALUE));
  }

  private static void requireDisjointColumns(List<PlanOperation> operations) {
    Set<String> sourceNames = new HashSet<>();
    Set<String> targetNames = new HashSet<>();
    for (PlanOperation operation : operations) {
      for (YamlNode source : operation.getSources()) {
        if (!sourceNames.add(source.asText())) {
          throw source.createError(
              "column '" + source.asText() + "' is already the input of an operation");
        }
      }
      operation.getTargets().forEach(target -> target.reserveName(targetNames));
    }
  }
}
