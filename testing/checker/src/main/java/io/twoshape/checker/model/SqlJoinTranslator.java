package io.twoshape.checker.model;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A translator that joins as the {@code sql_join} of examples/postgres/split-address.yaml does.
 * PostgreSQL derives the old shape's text with that SQL, which differs from the translator's own
 * join, for example for a continental address without a country.
 *
 * @param ordersByCountry false for the example of release 0.4.0
 */
record SqlJoinTranslator(Translator delegate, boolean ordersByCountry) implements Translator {
  private static final List<String> CONTINENTAL_COUNTRIES =
      Splitter.on(' ')
          .splitToList(
              "austria belgium czechia denmark deutschland finland france germany italy luxembourg netherlands norway poland portugal spain sweden switzerland");

  private static final String SQL_JOIN =
      """
      concat_ws(', ', nullif(street, ''), nullif(unit, ''), nullif( \
      CASE WHEN lower(country) = ANY ('{%s}') \
      THEN concat_ws(', ', nullif(btrim(concat_ws(' ', postal_code, city)), ''), nullif(region, '')) \
      ELSE concat_ws(', ', nullif(city, ''), nullif(btrim(concat_ws(' ', region, postal_code)), '')) \
      END, ''), nullif(country, ''))"""
          .formatted(String.join(", ", CONTINENTAL_COUNTRIES));

  private static final String US_ORDER_SQL_JOIN =
      "concat_ws(', ', street, unit, city, nullif(concat_ws(' ', region, postal_code), ''), country)";

  /** Returns {@code plan} with this translator in each operation that has that SQL. */
  static Plan applyToPlan(Plan plan) {
    List<YamlNode> nodes = plan.document().getList("operations");
    List<PlanOperation> operations = new ArrayList<>(plan.operations());
    for (int index = 0; index < operations.size(); index++) {
      if (!(operations.get(index) instanceof SplitColumn split)) {
        continue;
      }
      String sql = split.findSqlJoin().map(YamlNode::asText).orElse("");
      if (sql.equals(SQL_JOIN) || sql.equals(US_ORDER_SQL_JOIN)) {
        Translator translator =
            new SqlJoinTranslator(split.getTranslator().orElseThrow(), sql.equals(SQL_JOIN));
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
    return ordersByCountry ? joinByCountry(fields) : joinInUsOrder(fields);
  }

  private static String joinByCountry(@Nullable String[] fields) {
    String country = fields[5];
    boolean isContinental =
        country != null && CONTINENTAL_COUNTRIES.contains(Ascii.toLowerCase(country));
    return Stream.of(
            fields[0],
            fields[1],
            isContinental ? joinTrimmed(fields[4], fields[2]) : fields[2],
            isContinental ? fields[3] : joinTrimmed(fields[3], fields[4]),
            country)
        .filter(part -> !Strings.isNullOrEmpty(part))
        .collect(Collectors.joining(", "));
  }

  private static String joinTrimmed(@Nullable String first, @Nullable String second) {
    return CharMatcher.is(' ').trimFrom(joinNonNull(" ", first, second));
  }

  private static String joinInUsOrder(@Nullable String[] fields) {
    String locality = joinNonNull(" ", fields[3], fields[4]);
    return joinNonNull(
        ", ", fields[0], fields[1], fields[2], locality.isEmpty() ? null : locality, fields[5]);
  }

  private static String joinNonNull(String separator, @Nullable String... parts) {
    return Arrays.stream(parts).filter(Objects::nonNull).collect(Collectors.joining(separator));
  }
}
