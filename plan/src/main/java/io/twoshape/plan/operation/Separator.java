package io.twoshape.plan.operation;

import io.twoshape.plan.input.YamlNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits and joins a fixed number of text parts at a literal separator. */
final class Separator {
  private final String literal;
  private final Pattern pattern;
  private final int partCount;

  Separator(YamlNode separator, YamlNode parts) {
    literal = separator.asText();
    pattern = Pattern.compile(literal, Pattern.LITERAL);
    partCount = parts.asList().size();
    if (literal.isEmpty()) {
      throw separator.createError("'separator' must not be empty");
    }
    if (partCount < 2) {
      throw parts.createError("the list must name at least two columns");
    }
  }

  String getLiteral() {
    return literal;
  }

  /** The last part takes the remaining text. Parts beyond the text are {@code missingPart}. */
  @Nullable Object[] split(@Nullable Object text, @Nullable String missingPart) {
    @Nullable Object[] parts = new Object[partCount];
    if (text != null) {
      String[] found = pattern.split(PlanOperation.castToText(text), partCount);
      Arrays.fill(parts, missingPart);
      System.arraycopy(found, 0, parts, 0, found.length);
    }
    return parts;
  }

  /** Joins the non-null parts into a single value, which is null if there are none. */
  @Nullable Object[] join(@Nullable Object[] parts) {
    List<String> present = new ArrayList<>(parts.length);
    for (Object part : parts) {
      if (part != null) {
        present.add(PlanOperation.castToText(part));
      }
    }
    return new @Nullable Object[] {present.isEmpty() ? null : String.join(literal, present)};
  }
}
