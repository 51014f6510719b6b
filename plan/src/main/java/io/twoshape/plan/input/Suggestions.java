package io.twoshape.plan.input;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.function.ToIntFunction;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Builds the message for a name that is not among the valid ones. */
public final class Suggestions {
  private static final int EDIT_DISTANCE_MAX = 2;
  private static final int QUOTED_LENGTH_MAX = 64;

  private Suggestions() {}

  /** Returns, for example, {@code unknown key 'tabel'; did you mean 'table'?}. */
  public static String describeUnknown(String kind, String name, Collection<String> validNames) {
    String shown =
        name.length() > QUOTED_LENGTH_MAX ? name.substring(0, QUOTED_LENGTH_MAX) + "..." : name;
    String lowerCase = shown.toLowerCase(Locale.ROOT);
    LevenshteinDistance distance =
        new LevenshteinDistance(Math.min(EDIT_DISTANCE_MAX, shown.length() / 2));
    ToIntFunction<String> measureDistance =
        valid -> distance.apply(lowerCase, valid.toLowerCase(Locale.ROOT));
    String hint =
        validNames.stream()
            .filter(valid -> measureDistance.applyAsInt(valid) >= 0)
            .min(Comparator.comparingInt(measureDistance))
            .map(valid -> "did you mean '" + valid + "'?")
            .orElseGet(() -> "expected one of: " + String.join(", ", validNames));
    return "unknown " + kind + " '" + shown + "'; " + hint;
  }
}
