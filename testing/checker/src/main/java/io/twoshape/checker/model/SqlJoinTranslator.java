package io.twoshape.checker.model;

import io.twoshape.plan.Plan;
import io.twoshape.plan.input.YamlNode;
import io.twoshape.plan.operation.PlanOperation;
import io.twoshape.plan.operation.SplitColumn;
import io.twoshape.plan.spi.Translator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A translator that joins as the {@code sql_join} of examples/postgres/split-address.yaml does.
 * PostgreSQL derives the old shape's text with that SQL, which differs from the translator's own
 * join for an address whose postal code precedes its city.
 */
record SqlJoinTranslator(Translator delegate) implements Translator {
  private static final String SQL_JOIN =
      "concat_ws(', ', street, unit, city, nullif(concat_ws(' ', region, postal_code), ''), country)";

  /** Returns {@code plan} with this translator in each operation that has that SQL. */
  static Plan applyToPlan(Plan plan) {
    List<YamlNode> nodes = plan.document().getList("operations");
    List<PlanOperation> operations = new ArrayList<>(plan.operations());
    for (int index = 0; index < operations.size(); index++) {
      if (operations.get(index) instanceof SplitColumn split
          && split.findSqlJoin().filter(sql -> sql.asText().equals(SQL_JOIN)).isPresent()) {
        Translator translator = new SqlJoinTranslator(split.getTranslator().orElseThrow());
        operations.set(index, PlanOperation.parse(nodes.get(index), _ -> translator, 0));
      }
    }
    return new Plan(
        plan.name(),
        plan.table(),
        plan.from(),
        plan.to(),
        plan.targetSite(),
        plan.access(),
        List.copyOf(operations),
        plan.text(),
        plan.tableCount(),
        plan.document());
  }

  @Override
  public String getName() {
    return delegate.getName();
  }

  @Override
  public int getVersion() {
    return delegate.getVersion();
  }

  @Override
  public List<String> getFieldNames() {
    return delegate.getFieldNames();
  }

  @Override
  public List<String> getRequiredFieldNames() {
    return delegate.getRequiredFieldNames();
  }

  @Override
  public @Nullable String @Nullable [] split(String text) {
    return delegate.split(text);
  }

  @Override
  public String join(@Nullable String[] fields) {
    String locality = joinNonNull(" ", fields[3], fields[4]);
    return joinNonNull(
        ", ", fields[0], fields[1], fields[2], locality.isEmpty() ? null : locality, fields[5]);
  }

  private static String joinNonNull(String separator, @Nullable String... parts) {
    return Arrays.stream(parts).filter(Objects::nonNull).collect(Collectors.joining(separator));
  }
}
