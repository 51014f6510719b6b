package io.twoshape.postgres.shape;

import io.twoshape.core.schema.Table;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.DropColumn;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Generates what keeps the old columns' values right from contract until cleanup, and refuses their
 * writes. It needs no queue, no control leader and no plan afterwards. Its scripts precede the
 * renames of contract.
 */
record RetiredValues(SqlSession session, ShapeLayout layout, ContractedNames names) {
  private static final String REFUSAL = "PERFORM twoshape.refuse_old_shape();";
  private static final String STAMP = "NEW." + RowStamp.COLUMN.quoteName();

  static String formatSchemaName(Table table) {
    return ShapeLayout.formatFunctionSchema(table) + "_retired";
  }

  boolean needsStamp() {
    return !layout.listReplacedColumns().isEmpty();
  }

  /** The table's owner can drop the schema, as move_table_back does. */
  String formatCreation() {
    if (layout.listSourceNames().isEmpty()) {
      return "";
    }
    String owner =
        session
            .queryTexts(
                "SELECT relowner::regrole FROM pg_class WHERE oid = " + layout.stored().formatId())
            .getFirst();
    List<CatalogColumn> omitted =
        listOmissibleColumns().stream().filter(this::acceptsNull).toList();
    return "CREATE SCHEMA %s AUTHORIZATION %s;\n".formatted(getSchema(), owner)
        + (needsStamp() ? formatTriggers(omitted) : "")
        + new RetiredColumns(layout).formatUpdateGuards(listAssignableColumns(), "true")
        + formatConstraint(omitted)
        + (layout.usesView() && !names.withheld().isEmpty()
            ? ReadHook.formatViewRequirement(layout, getSchema())
            : "")
        + """
        SELECT twoshape.revoke_grants('%1$s');
        GRANT USAGE ON SCHEMA %1$s TO PUBLIC; GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA %1$s TO PUBLIC;
        """
            .formatted(getSchema())
        + (needsStamp()
            // The schema's owner can replace what this function calls, so it gets no other rights.
            ? "REVOKE EXECUTE ON FUNCTION %1$s FROM PUBLIC; ALTER FUNCTION %1$s OWNER TO %2$s;\n"
                .formatted(formatDerivationCall(), owner)
            : "");
  }

  private String formatTriggers(List<CatalogColumn> omitted) {
    StringBuilder script = new StringBuilder(new RetiredColumns(layout).formatStampAddition());
    script.append("SELECT twoshape.drop_stamp_checks(%s);\n".formatted(layout.stored().formatId()));
    for (CatalogColumn column : listOmissibleColumns()) {
      script.append(
          "SELECT twoshape.make_omissible(%s, %s);\n"
              .formatted(layout.stored().formatId(), Sql.quoteText(column.name())));
    }
    for (Translation translation : layout.listTwoWayTranslations()) {
      for (int index = 0; index < translation.sources().size(); index++) {
        script.append(
            "ALTER FUNCTION %s SET SCHEMA %s;\n"
                .formatted(
                    layout.createFunctions(translation).formatName(Direction.DOWN.name(), index),
                    getSchema()));
      }
    }
    return script
        + formatInsertTrigger(omitted)
        + formatRefinedRowTriggers()
        + formatDerivationTrigger();
  }

  /** A client may have loaded its row before the refinement, and save it after contract. */
  private String formatRefinedRowTriggers() {
    List<RefinedRowGuard> guards = listRefinedRowGuards();
    TableTriggers triggers = new TableTriggers(layout, getSchema());
    return (guards.isEmpty() ? "" : new StampMarks(layout, getSchema()).formatFunction())
        + guards.stream()
            .map(guard -> guard.formatTriggers(triggers, names::renameReferences))
            .collect(Collectors.joining());
  }

  private List<RefinedRowGuard> listRefinedRowGuards() {
    return layout.listTranslations().stream()
        .filter(Translation::isDeferred)
        .map(translation -> new RefinedRowGuard(layout, translation))
        .toList();
  }

  /**
   * A row that changes its partition is inserted too, as is a copy. Either passes if its old
   * columns match its stamp.
   */
  private String formatInsertTrigger(List<CatalogColumn> omitted) {
    TableTriggers triggers = new TableTriggers(layout, getSchema());
    StringBuilder functions = new StringBuilder();
    StringBuilder defaults = new StringBuilder();
    for (DropColumn drop : layout.plan().listOperations(DropColumn.class)) {
      CatalogColumn column = layout.listSources(drop).getFirst();
      String value =
          drop.getDefaultValue() == null
              ? column.defaultValue()
              : Sql.quoteValue(drop.getDefaultValue());
      if (omitted.contains(column) && !value.equals("NULL")) {
        defaults.append(
            "NEW.%s := %s;\n"
                .formatted(column.quoteName(), triggers.bindValue(functions, column, value)));
      }
    }
    StringBuilder isNewShape =
        new StringBuilder(
            layout.usesView()
                ? STAMP + " = " + RowStamp.VIEW_INSERT
                : formatNullCondition(omitted, "NEW."));
    StringBuilder flagResets = new StringBuilder();
    for (CatalogColumn column : listFlaggedColumns(omitted)) {
      String flag =
          "'twoshape.omits_%s_%s'".formatted(layout.table().id(), omitted.indexOf(column));
      functions.append(
          "ALTER TABLE %s ALTER %s SET DEFAULT CASE WHEN set_config(%s, 'on', true) IS NULL THEN NULL::%s END;\n"
              .formatted(layout.stored().quoteName(), column.quoteName(), flag, column.type()));
      isNewShape.append(" AND current_setting(%s, true) = 'on'".formatted(flag));
      flagResets.append("PERFORM set_config(%s, 'off', true);".formatted(flag));
    }
    String statements =
        """
        IF (CASE WHEN %s ^@ 'h' THEN %s END) IS NOT TRUE THEN
          IF %s THEN %s ELSE %s END IF;
        END IF;
        %s"""
            .formatted(
                STAMP,
                new RowStamp(layout).formatOldColumnMatch("NEW"),
                isNewShape,
                defaults,
                REFUSAL,
                flagResets);
    return functions
        + triggers.formatSmallTrigger(
            TableTriggers.FIRST_PREFIX,
            "retired_insert",
            "INSERT",
            List.of(),
            names.renameReferences(statements));
  }

  /**
   * Without a view, an old insert of null into such a column would pass for a new one, and get the
   * new column's default. So the column's own default sets a flag, which shows that it was omitted.
   */
  private List<CatalogColumn> listFlaggedColumns(List<CatalogColumn> omitted) {
    return layout.listTwoWayTranslations().stream()
        .flatMap(translation -> translation.sources().stream())
        .filter(source -> !layout.usesView() && source.nullable() && source.hasDefault())
        .filter(omitted::contains)
        .toList();
  }

  /**
   * Each write gets a new stamp. Otherwise the constraint would refuse an update of other columns
   * in a row whose stamp is outdated, as after the rename of an enum's label.
   */
  private String formatDerivationTrigger() {
    List<CatalogColumn> assignable = listAssignableColumns();
    String body =
        """
        BEGIN
          IF twoshape.is_apply_worker() THEN
            RETURN NEW;
          ELSIF TG_OP = 'INSERT' THEN
            NEW.%1$s := %2$s;
            %3$s
          ELSIF %4$s THEN
            %5$s
          ELSE
            %6$s
          END IF;
          %7$s := %8$s;
          RETURN NEW;
        END"""
            .formatted(
                ContractScript.MARKER,
                layout.usesView() ? "NEW." + ContractScript.MARKER : "true",
                formatDerivations(true),
                // A trigger of the application may have assigned an old column.
                assignable.isEmpty()
                    ? "false"
                    : TranslationFunctions.formatDifference(assignable, "NEW", "OLD"),
                REFUSAL,
                listRefinedRowGuards().stream()
                        .map(RefinedRowGuard::formatCheck)
                        .collect(Collectors.joining())
                    + formatDerivations(false),
                STAMP,
                new RowStamp(layout).formatContractedValue("NEW"));
    return "CREATE FUNCTION %s RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS %s;\n"
            .formatted(formatDerivationCall(), Sql.quoteText(names.renameReferences(body)))
        + new TableTriggers(layout)
            .formatDefinition(
                TableTriggers.LAST_PREFIX + "retired_values",
                "INSERT OR UPDATE",
                "",
                formatDerivationCall());
  }

  private String formatDerivations(boolean isInsert) {
    return layout.listTranslations().stream()
        .map(
            translation ->
                "IF %s THEN %s END IF;\n"
                    .formatted(
                        isInsert
                            ? new RowStamp(layout).formatMatch(translation, "NEW") + " IS NOT TRUE"
                            : TranslationFunctions.formatDifference(
                                translation.targets(), "NEW", "OLD"),
                        translation.isWidening()
                            ? formatNarrowing(translation)
                            : formatDerivation(translation)))
        .collect(Collectors.joining());
  }

  /** A null in a required column is left to that column's constraint, which has the usual error. */
  private String formatDerivation(Translation translation) {
    String assignments =
        new TranslationFunctions(getSchema(), translation)
            .formatAssignments(Direction.DOWN, "NEW", "NEW");
    List<CatalogColumn> required =
        translation.targets().stream().filter(target -> !target.nullable()).toList();
    return required.isEmpty()
        ? assignments
        : "IF num_nulls(%s) = 0 THEN %s ELSE %s END IF;"
            .formatted(
                CatalogColumn.formatReferences("NEW", required),
                assignments,
                translation.sources().stream()
                    .map(source -> "NEW.%s := NULL; ".formatted(source.quoteName()))
                    .collect(Collectors.joining()));
  }

  /** The narrow column has lost its name, and must not limit the wide one. */
  private static String formatNarrowing(Translation translation) {
    CatalogColumn source = translation.sources().getFirst();
    long valueMax = source.type().equals("smallint") ? Short.MAX_VALUE : Integer.MAX_VALUE;
    return "NEW.%1$s := CASE WHEN NEW.%2$s BETWEEN %3$s AND %4$s THEN NEW.%2$s END;"
        .formatted(
            source.quoteName(),
            translation.targets().getFirst().quoteName(),
            -valueMax - 1,
            valueMax);
  }

  /** No role and no session setting bypasses a constraint. */
  private String formatConstraint(List<CatalogColumn> omitted) {
    // Without a view, only a value in an old column shows an insert of the old version.
    String isNewShape = layout.usesView() ? "" : " OR " + formatNullCondition(omitted, "");
    String stampRules =
        layout.listTwoWayTranslations().stream()
            .map(
                translation ->
                    " AND (%s IS TRUE OR twoshape.refuse_untranslated_write())"
                        .formatted(new RowStamp(layout).formatCheck(translation)))
            .collect(Collectors.joining());
    return "ALTER TABLE %s ADD CONSTRAINT retired_by_twoshape CHECK ((%s IS NOT NULL%s OR twoshape.refuse_old_shape())%s) NOT VALID;\n"
        .formatted(layout.stored().quoteName(), ContractScript.MARKER, isNewShape, stampRules);
  }

  private static String formatNullCondition(List<CatalogColumn> columns, String prefix) {
    return columns.stream()
        .map(column -> ", " + prefix + column.quoteName())
        .collect(Collectors.joining("", "num_nonnulls(NULL::text", ") = 0"));
  }

  /** A dropped column keeps its identity or its expression, which gives each row its value. */
  private List<CatalogColumn> listOmissibleColumns() {
    List<CatalogColumn> dropped = layout.listDroppedColumns();
    return layout.listReplacedColumns().stream()
        .filter(column -> !(column.generated() && dropped.contains(column)))
        .toList();
  }

  /** Of the generated columns, only one with an identity has no expression. */
  private List<CatalogColumn> listAssignableColumns() {
    List<CatalogColumn> omissible = listOmissibleColumns();
    return layout.listReplacedColumns().stream()
        .filter(column -> omissible.contains(column) || !column.hasDefault())
        .toList();
  }

  private boolean acceptsNull(CatalogColumn column) {
    return session.queryBoolean(
        "SELECT twoshape.accepts_null(?::regclass, ?)", layout.stored().quoteName(), column.name());
  }

  private String formatDerivationCall() {
    return getSchema() + ".derive_old_columns()";
  }

  private String getSchema() {
    return formatSchemaName(layout.table());
  }
}
