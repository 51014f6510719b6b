package io.twoshape.postgres.shape;

import com.google.common.base.Utf8;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import io.twoshape.plan.TableDeclarations;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.plan.operation.ChangeType;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.ObjectDeclaration;
import io.twoshape.plan.operation.ObjectDeclaration.ObjectKind;
import io.twoshape.plan.operation.SetPrimaryKey;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The indexes and constraints of the target shape: those that the plan declares, and those that are
 * derived from a {@link Dependent}. Each has a row in twoshape.new_objects, so a derived one
 * outlasts its original, unless another dependent takes that one's name or definition.
 */
public final class NewObjects {
  private static final String ARGUMENTS =
      "(?::regclass, ?, ?, ?::text[], ?::text[], ?::text[], ?, ?)";

  /**
   * Stands for a scratch table with the referenced columns, which may not exist or be unique yet.
   */
  private static final String SCRATCH_PARENT = "twoshape.scratch_parent";

  /** {@code columns} have the names that the definition uses, in the order of storedNames. */
  private record Definition(
      String name,
      @Nullable Dependent original,
      ObjectKind kind,
      String text,
      List<CatalogColumn> columns,
      List<String> storedNames,
      @Nullable ParentKey parentKey) {}

  /** The stored columns of a plan's table that a foreign key references. */
  private record ParentKey(PlanReference reference, List<CatalogColumn> columns) {
    boolean hasNewColumn() {
      return !Collections.disjoint(reference.parent().listStoredTargets(), columns);
    }

    String formatDefinition() {
      return reference.formatDefinition(
          hasNewColumn() ? SCRATCH_PARENT : reference.parent().stored().quoteName(), columns);
    }

    /** Returns the scratch table's definition, or null if the key needs none. */
    @Nullable String formatScratchColumns() {
      return hasNewColumn()
          ? Sql.formatList(columns, column -> column.quoteName() + " " + column.type())
              + ", UNIQUE ("
              + Sql.formatList(columns, CatalogColumn::quoteName)
              + ")"
          : null;
    }
  }

  /** A row of twoshape.new_objects. The owner may have dropped an object that was built. */
  private record RecordedObject(
      String suffix, String name, @Nullable String partitionName, boolean isBuilt) {}

  private final SqlSession session;
  private final ShapeLayout layout;
  private final List<ShapeLayout> planLayouts;
  private final TableDeclarations declarations;
  private final List<Dependent> dependents;

  /** {@code planLayouts} are those of all of the plan's tables. */
  public NewObjects(SqlSession session, ShapeLayout layout, List<ShapeLayout> planLayouts) {
    this.planLayouts = planLayouts;
    this.session = session;
    this.layout = layout;
    declarations = layout.plan().parseDeclarations();
    dependents = Dependent.listDependents(session, layout, planLayouts);
  }

  /**
   * Returns the condition that a row of twoshape.new_objects belongs to the layout's table and
   * attempt.
   */
  public static String formatFilter(ShapeLayout layout) {
    return "attempt = %s AND table_number = %s"
        .formatted(layout.migration().attempt(), layout.table().id());
  }

  /** Updates twoshape.new_objects from the catalog, each row after the statement {@code fence}. */
  public void recordObjects(String fence) {
    addMissingRows(fence);
    List<RecordedObject> objects = listRecordedObjects();
    // The new version may need an outdated index until its successor is built.
    boolean areAllBuilt = objects.stream().allMatch(RecordedObject::isBuilt);
    for (RecordedObject object : objects) {
      if (isObsolete(object) && (areAllBuilt || !object.isBuilt())) {
        session.execute(
            fence + "DELETE FROM twoshape.new_objects WHERE suffix = ?", object.suffix());
      }
    }
  }

  /** Returns whether {@code object} has lost its original, and is superseded or was dropped too. */
  private boolean isObsolete(RecordedObject object) {
    if (object.suffix().equals(formatSuffix(object.name(), null))
        || dependents.stream()
            .anyMatch(each -> object.suffix().equals(formatSuffix(each.name(), each)))) {
      return false;
    }
    return !object.isBuilt()
        || dependents.stream()
            .filter(each -> Objects.equals(each.partitionName(), object.partitionName()))
            .anyMatch(
                each ->
                    each.name().equals(object.name())
                        || object.suffix().equals(formatSuffix(object.name(), each)));
  }

  /** Leaves out the derived objects that have one of {@code recorded} as their suffix. */
  private List<Definition> listDefinitions(List<String> recorded) {
    List<Definition> definitions = new ArrayList<>();
    declarations.objects().forEach(each -> definitions.add(defineDeclared(each)));
    for (Dependent dependent : dependents) {
      if (!recorded.contains(formatSuffix(dependent.name(), dependent))) {
        deriveDefinition(dependent).ifPresent(definitions::add);
      }
    }
    return definitions;
  }

  private void addMissingRows(String fence) {
    List<String> recorded = listSuffixes(_ -> true);
    for (Definition definition : listDefinitions(recorded)) {
      Dependent original = definition.original();
      String suffix = formatSuffix(definition.name(), original);
      if (!recorded.contains(suffix)) {
        session.execute(
            fence
                + """
                INSERT INTO twoshape.new_objects
                SELECT ?, ?, ?, ?, ?, ?, ?, false, kind, is_unique, index_definition, constraint_definition,
                  deferral, needs_validation, violation
                FROM twoshape.compile_object"""
                + ARGUMENTS,
            listParameters(
                definition,
                suffix,
                layout.migration().attempt(),
                layout.table().id(),
                definition.name(),
                original == null ? null : original.partitionName(),
                original == null ? null : original.tablespace(),
                original == null ? null : original.comment()));
      }
    }
  }

  /** Throws {@link InvalidInputException} if PostgreSQL rejects a declaration, or its name. */
  void checkDeclarations() {
    for (ObjectDeclaration declaration : declarations.objects()) {
      if (Utf8.encodedLength(declaration.name()) > ShapeLayout.NAME_LENGTH_MAX
          || isNameTaken(declaration.name())
          || isDeclaredByOtherTable(declaration)) {
        throw declaration
            .position()
            .createError("the name " + declaration.name() + " is taken, or has over 63 bytes");
      }
      Definition definition = defineDeclared(declaration);
      findCompilationError(definition)
          .or(() -> findMissingKey(definition))
          .ifPresent(
              error -> {
                throw declaration
                    .position()
                    .createError("PostgreSQL rejects this definition: " + error);
              });
    }
  }

  /** An index's name must be unique in its schema. That of a new primary key is only temporary. */
  private boolean isDeclaredByOtherTable(ObjectDeclaration declaration) {
    return hasIndex(declaration)
        && !declaration.name().equals(SetPrimaryKey.INDEX_NAME)
        && planLayouts.stream()
            .filter(
                other ->
                    other.table().id() != layout.table().id()
                        && other.stored().schema().equals(layout.stored().schema()))
            .flatMap(other -> other.plan().parseDeclarations().objects().stream())
            .anyMatch(other -> hasIndex(other) && other.name().equals(declaration.name()));
  }

  private static boolean hasIndex(ObjectDeclaration declaration) {
    return declaration.kind() != ObjectKind.CONSTRAINT
        || declaration.definition().matches("(?is)\\s*UNIQUE\\b.*");
  }

  /**
   * Returns an error if a foreign key references new columns that the plan does not make unique.
   */
  private Optional<String> findMissingKey(Definition definition) {
    ParentKey key = definition.parentKey();
    if (key == null || !key.hasNewColumn()) {
      return Optional.empty();
    }
    ShapeLayout parent = key.reference().parent();
    NewObjects parentObjects = new NewObjects(session, parent, planLayouts);
    Set<String> names = key.columns().stream().map(CatalogColumn::name).collect(Collectors.toSet());
    return parentObjects.listDefinitions(List.of()).stream()
            .anyMatch(each -> parentObjects.readUniqueColumns(each).equals(names))
        ? Optional.empty()
        : Optional.of(
            "the new shape of table %s has no unique index or constraint on %s"
                .formatted(parent.table().name(), key.reference().columnNames()));
  }

  /** Returns the stored names of a unique index's columns, if a foreign key can use that index. */
  private Set<String> readUniqueColumns(Definition definition) {
    if (findCompilationError(definition).isPresent()) {
      return Set.of();
    }
    return session
        .queryTexts(
            "SELECT substring(index_definition FROM '\\(([^)]*)\\)') FROM twoshape.compile_object"
                + ARGUMENTS
                + " WHERE is_unique AND deferral IS NULL AND index_definition !~ '\\) WHERE '",
            listParameters(definition))
        .stream()
        .flatMap(text -> PlanReference.parseNames(text).stream())
        .collect(Collectors.toSet());
  }

  /** Returns a finding for each constraint whose replacement could refuse a valid write. */
  List<Finding> listFindings() {
    List<Dependent> replaced =
        dependents.stream()
            .filter(each -> each.kind() == ObjectKind.CONSTRAINT && each.isBuildable())
            .filter(each -> findDeclaredReplacement(each).isPresent() || !isDropped(each))
            .toList();
    return Finding.queryFindings(
        session,
        Sql.loadScript("replacement-blockers"),
        replaced.stream().map(Dependent::relationName).toList(),
        replaced.stream().map(Dependent::name).toList());
  }

  /** Returns a line for each dependent, which says what contract does with it. */
  List<String> describeDependents() {
    return dependents.stream()
        .map(
            dependent ->
                "The old "
                    + dependent.describeObject()
                    + findPlannedEnd(dependent)
                        .or(
                            () ->
                                deriveDefinition(dependent)
                                    .map(_ -> " gets an equal one on the new columns."))
                        .orElse(" has no replacement, so it holds contract; " + formatRemedy()))
        .toList();
  }

  /** Returns why contract would drop a dependent that nothing has taken over from. */
  List<String> listContractBlockers() {
    List<String> built = listSuffixes(RecordedObject::isBuilt);
    List<String> blockers = new ArrayList<>();
    declarations.objects().stream()
        .filter(declaration -> !built.contains(formatSuffix(declaration.name(), null)))
        .forEach(declaration -> blockers.add(declaration.name() + " is not built yet"));
    dependents.stream()
        .filter(dependent -> findPlannedEnd(dependent).isEmpty())
        .filter(dependent -> !built.contains(formatSuffix(dependent.name(), dependent)))
        .forEach(
            dependent ->
                blockers.add(
                    "contract would drop %s, which has no replacement yet; %s"
                        .formatted(dependent.describeObject(), formatRemedy())));
    return blockers;
  }

  /**
   * Returns the DDL that precedes every table's {@link #formatContract}, which may drop a
   * referenced key.
   */
  String formatForeignKeyRemoval() {
    return dependents.stream()
        .filter(Dependent::isForeignKey)
        .map(Dependent::formatRemoval)
        .collect(Collectors.joining());
  }

  /** Returns the DDL that drops the other dependents, and gives the new objects their names. */
  String formatContract() {
    listContractBlockers().stream()
        .findFirst()
        .ifPresent(
            blocker -> {
              throw new DatabaseException(blocker);
            });
    // Nothing would build a foreign key again, so one that uses an obsolete index fails the script.
    return formatCall("drop_new_objects", layout, listSuffixes(object -> !isObsolete(object)))
        + dependents.stream()
            .filter(dependent -> !dependent.isForeignKey())
            .map(Dependent::formatRemoval)
            .collect(Collectors.joining())
        + """
        SELECT twoshape.adopt_new_object(%1$s, suffix, final_name, note) FROM twoshape.new_objects WHERE %2$s;
        SELECT twoshape.rename_partition_indexes(%1$s);
        """
            .formatted(layout.stored().formatId(), formatFilter(layout));
  }

  /** Returns the DDL that makes a derived index the primary key, once its columns are NOT NULL. */
  String formatKeyAdoption() {
    return dependents.stream()
        .flatMap(dependent -> Stream.ofNullable(dependent.keyAdoption()))
        .collect(Collectors.joining());
  }

  /** Returns a statement for a transaction that holds the table's lock. */
  public static String formatRemoval(ShapeLayout layout, List<String> keptSuffixes) {
    return formatCall("drop_new_references", layout, keptSuffixes)
        + formatCall("drop_new_objects", layout, keptSuffixes);
  }

  private static String formatCall(String function, ShapeLayout layout, List<String> keptSuffixes) {
    return "SELECT twoshape.%s(%s, ARRAY[%s]::text[]);\n"
        .formatted(
            function, layout.stored().formatId(), Sql.formatList(keptSuffixes, Sql::quoteText));
  }

  /** Returns how findings name each foreign key that contract drops. */
  List<String> describeForeignKeys() {
    return dependents.stream()
        .filter(Dependent::isForeignKey)
        .flatMap(
            dependent ->
                session
                    .queryTexts(
                        """
            SELECT pg_describe_object(tableoid, oid, 0) FROM pg_constraint
            WHERE oid IN (
              WITH RECURSIVE copies (id) AS (
                SELECT oid FROM pg_constraint WHERE conrelid = ?::regclass AND conname = ?::name
                UNION SELECT oid FROM copies JOIN pg_constraint ON conparentid = id)
              TABLE copies)
            """,
                        dependent.relationName(),
                        dependent.name())
                    .stream())
        .toList();
  }

  private static String formatRemedy() {
    return "name it in the plan's 'replaces' or 'drop_dependents', or drop it once the old version is gone";
  }

  private Optional<String> findPlannedEnd(Dependent dependent) {
    if (dependent.keyAdoption() != null) {
      return Optional.empty();
    }
    return findDeclaredReplacement(dependent)
        .map(each -> " is replaced by the plan's " + each.name() + ".")
        .or(() -> Optional.of(" is dropped at contract.").filter(_ -> isDropped(dependent)));
  }

  private Optional<ObjectDeclaration> findDeclaredReplacement(Dependent dependent) {
    return declarations.objects().stream()
        .filter(
            each ->
                each.name().equals(dependent.name())
                    || each.replacedNames().contains(dependent.name()))
        .findFirst();
  }

  /** Dropping all of its columns states the intent to drop it. */
  private boolean isDropped(Dependent dependent) {
    List<String> droppedNames =
        layout.plan().operations().stream()
            .filter(operation -> operation.getTargets().isEmpty())
            .flatMap(operation -> layout.listSources(operation).stream())
            .map(CatalogColumn::name)
            .toList();
    return declarations.droppedNames().contains(dependent.name())
        || droppedNames.containsAll(dependent.columnNames());
  }

  /**
   * An expression or a foreign key means the same only for a column whose values stay. A plain
   * index, also a unique one, follows any column that is replaced by one other.
   */
  private Optional<Definition> deriveDefinition(Dependent dependent) {
    Map<String, CatalogColumn> successors = layout.mapSuccessors(!dependent.usesPlainColumns());
    List<CatalogColumn> targets = List.copyOf(successors.values());
    List<String> names = List.copyOf(successors.keySet());
    Optional<PlanReference> reference = findReference(dependent.kind(), dependent.definition());
    Optional<ParentKey> parentKey =
        reference.flatMap(
            each -> each.findDerivedColumns().map(columns -> new ParentKey(each, columns)));
    if (reference.isPresent() && parentKey.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
            new Definition(
                dependent.name(),
                dependent,
                dependent.kind(),
                dependent.definition(),
                Streams.zip(targets.stream(), names.stream(), CatalogColumn::withName).toList(),
                targets.stream().map(CatalogColumn::name).toList(),
                parentKey.orElse(null)))
        .filter(_ -> dependent.isBuildable() && names.containsAll(dependent.columnNames()))
        .filter(_ -> findPlannedEnd(dependent).isEmpty())
        .filter(definition -> findCompilationError(definition).isEmpty())
        .filter(definition -> !dependsOnTimeZone(dependent, definition));
  }

  /**
   * PostgreSQL compares a value that has gained or lost its zone with another one in the session's
   * zone. It rejects that in an index, so a check is compiled as the predicate of one.
   */
  private boolean dependsOnTimeZone(Dependent dependent, Definition derived) {
    Set<String> zones = listTimeZones(layout, dependent.columnNames());
    if (dependent.isForeignKey()) {
      ParentKey key = derived.parentKey();
      return !zones.equals(
          key == null
              ? Set.of()
              : listTimeZones(key.reference().parent(), key.reference().columnNames()));
    }
    String text = derived.text();
    return !zones.isEmpty()
        && text.startsWith("CHECK ")
        && findCompilationError(
                new Definition(
                    derived.name(),
                    dependent,
                    ObjectKind.INDEX,
                    "((1)) WHERE " + text.substring(text.indexOf('('), text.lastIndexOf(')') + 1),
                    derived.columns(),
                    derived.storedNames(),
                    null))
            .isPresent();
  }

  /** Returns each time_zone with which the plan converts one of the table's {@code columnNames}. */
  private static Set<String> listTimeZones(ShapeLayout table, List<String> columnNames) {
    return table.plan().listOperations(ChangeType.class).stream()
        .filter(change -> columnNames.contains(table.listSources(change).getFirst().name()))
        .flatMap(change -> change.findTimeZone().stream())
        .collect(Collectors.toSet());
  }

  private Definition defineDeclared(ObjectDeclaration declaration) {
    Map<String, CatalogColumn> columns = layout.mapTargetColumns();
    ParentKey parentKey =
        findReference(declaration.kind(), declaration.definition())
            .map(
                reference ->
                    new ParentKey(
                        reference,
                        reference
                            .findDeclaredColumns()
                            .orElseThrow(
                                () ->
                                    declaration
                                        .position()
                                        .createError(
                                            "the new shape of table %s lacks one of the referenced columns %s"
                                                .formatted(
                                                    reference.parent().table().name(),
                                                    reference.columnNames())))))
            .orElse(null);
    return new Definition(
        declaration.name(),
        null,
        declaration.kind(),
        declaration.definition(),
        columns.entrySet().stream()
            .map(entry -> entry.getValue().withName(entry.getKey()))
            .toList(),
        columns.values().stream().map(CatalogColumn::name).toList(),
        parentKey);
  }

  private Optional<PlanReference> findReference(ObjectKind kind, String definition) {
    return kind == ObjectKind.CONSTRAINT
        ? PlanReference.findReference(session, definition, layout, planLayouts)
        : Optional.empty();
  }

  /** The error is a result, so that it does not end the caller's transaction. */
  private Optional<String> findCompilationError(Definition definition) {
    return Optional.ofNullable(
        session
            .queryTexts(
                "SELECT twoshape.find_definition_error" + ARGUMENTS, listParameters(definition))
            .getFirst());
  }

  private @Nullable Object[] listParameters(Definition definition, @Nullable Object... first) {
    ParentKey parentKey = definition.parentKey();
    List<@Nullable Object> parameters = new ArrayList<>(Arrays.asList(first));
    parameters.addAll(
        List.of(
            definition.original() == null
                ? layout.stored().quoteName()
                : definition.original().relationName(),
            definition.kind().name(),
            parentKey == null ? definition.text() : parentKey.formatDefinition(),
            definition.columns().stream().map(CatalogColumn::name).toList(),
            definition.columns().stream().map(CatalogColumn::type).toList(),
            definition.storedNames()));
    parameters.add(parentKey == null ? null : parentKey.reference().parent().stored().quoteName());
    parameters.add(parentKey == null ? null : parentKey.formatScratchColumns());
    return parameters.toArray();
  }

  private boolean isNameTaken(String name) {
    return dependents.stream().noneMatch(dependent -> dependent.name().equals(name))
        && session.queryBoolean(
            """
            SELECT EXISTS (SELECT FROM pg_class WHERE relname = name AND relnamespace = schema_id)
              OR EXISTS (SELECT FROM pg_constraint WHERE conname = name AND conrelid = table_id)
            FROM (SELECT ?::name, oid, relnamespace FROM pg_class WHERE oid = ?::regclass) AS own (name, table_id, schema_id)
            """,
            name,
            layout.stored().quoteName());
  }

  private List<String> listSuffixes(Predicate<RecordedObject> filter) {
    return listRecordedObjects().stream().filter(filter).map(RecordedObject::suffix).toList();
  }

  private List<RecordedObject> listRecordedObjects() {
    return session.queryRows(
        """
        SELECT suffix, final_name, partition_name, is_built AND statement IS NULL
        FROM twoshape.new_objects AS object, twoshape.plan_build_step(?::regclass, object) WHERE %s
        """
            .formatted(formatFilter(layout)),
        row ->
            new RecordedObject(
                row.getString(1), row.getString(2), row.getString(3), row.getBoolean(4)),
        layout.stored().quoteName());
  }

  /** Each attempt, each table, and each definition of an original, gives an object another name. */
  private String formatSuffix(String name, @Nullable Dependent original) {
    String origin = original == null ? "" : describeOriginal(original);
    return "_twoshape_"
        + Hashing.murmur3_32_fixed()
            .hashUnencodedChars(
                layout.migration().attempt()
                    + " "
                    + layout.table().id()
                    + " "
                    + origin
                    + " "
                    + name);
  }

  /** The text stays the same when the old shape is disabled, which renames its columns. */
  private String describeOriginal(Dependent original) {
    String definition = original.definition();
    for (ShapeLayout each : planLayouts) {
      for (String name : each.listColumnNames(Direction.UP)) {
        String retiredName = new RetiredColumns(each).formatRetiredName(name);
        definition = definition.replace(retiredName, name).replace(Sql.quoteName(name), name);
      }
    }
    return original.partitionName() + " " + original.kind() + " " + definition;
  }
}
