package io.twoshape.testkit.workload;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** One of the processes that share a scenario's load. {@code index} counts from 0. */
public record GeneratorShare(int index, int count) {
  public static final GeneratorShare WHOLE = new GeneratorShare(0, 1);

  private static final Pattern SYNTAX = Pattern.compile("([1-9]\\d{0,3})/([1-9]\\d{0,3})");

  /** Parses text such as {@code 3/8}, the third of eight generators. */
  public static GeneratorShare parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()
        || Integer.parseInt(matcher.group(1)) > Integer.parseInt(matcher.group(2))) {
      throw new IllegalArgumentException("expected I/N with 1 <= I <= N <= 9999, such as 3/8");
    }
    return new GeneratorShare(
        Integer.parseInt(matcher.group(1)) - 1, Integer.parseInt(matcher.group(2)));
  }

  /** Returns whether this generator runs the scenario's steps. */
  public boolean isCoordinator() {
    return index == 0;
  }

  /** Returns this generator's part of the indexes below {@code limit}. */
  public IntStream selectIndexes(int limit) {
    return IntStream.iterate(index, next -> next < limit, next -> next + count);
  }
}
