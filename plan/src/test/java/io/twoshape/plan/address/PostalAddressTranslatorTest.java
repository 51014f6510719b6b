package io.twoshape.plan.address;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PostalAddressTranslatorTest {
  private static final Pattern TOKEN = Pattern.compile("#|[^#\\s\\p{Z}\\x1c-\\x1f,;|()•·./–—-]+");
  private static final PostalAddressTranslator TRANSLATOR = new PostalAddressTranslator();
  private static final List<Example> NORTH_AMERICAN = loadExamples("north-american.txt");
  private static final List<Example> OTHER = loadExamples("other.txt");
  private static final List<Example> EVALUATION =
      Stream.of(1, 2, 3, 4, 5, 6)
          .flatMap(number -> loadExamples("evaluation-" + number + ".txt").stream())
          .toList();
  private static final List<Example> ALL =
      Stream.of(NORTH_AMERICAN, OTHER, EVALUATION, loadExamples("unusual.txt"))
          .flatMap(List::stream)
          .toList();

  /** {@code expected} is the fields joined by '|', or null if any split is wrong. */
  record Example(String text, String expected) {}

  @Test
  void splitsNoLabelledAddressWrongly() {
    ALL.forEach(
        example ->
            assertThat(splitText(example.text()))
                .as(example.text())
                .isIn(null, example.expected()));
  }

  @Test
  void splitsNoAddressWronglyWithoutItsDelimiters() {
    List<String> wrong = new ArrayList<>();
    for (Example example : ALL) {
      String actual = splitText(example.text().replaceAll("[,\n]", " "));
      if (actual != null && !actual.equals(String.valueOf(example.expected()).replace(",", ""))) {
        wrong.add(example.text() + " => " + actual);
      }
    }
    assertThat(wrong).isEmpty();
  }

  @Test
  void splitsMostCompleteAddresses() {
    assertThat(findUnparsed(NORTH_AMERICAN)).hasSizeLessThan(NORTH_AMERICAN.size() / 20);
    assertThat(findUnparsed(OTHER)).hasSizeLessThan(OTHER.size() / 10);
    assertThat(findUnparsed(EVALUATION)).hasSizeLessThan(EVALUATION.size() / 15);
  }

  @Test
  void ignoresCaseAndRepeatedSpaces() {
    for (Example example : ALL) {
      String expected = String.valueOf(splitText(example.text()));
      assertThat(String.valueOf(splitText(example.text().toLowerCase(Locale.ROOT))))
          .isEqualToIgnoringCase(expected);
      assertThat(String.valueOf(splitText(" " + example.text().replace(" ", " \u00a0") + "\r\n")))
          .isEqualTo(expected);
    }
  }

  @Test
  void joinsFieldsInTheOrderOfTheirCountry() {
    assertThat(TRANSLATOR.join(new String[] {"1 Elm St", "Apt 2", "Salem", "OR", "97301", "USA"}))
        .isEqualTo("1 Elm St, Apt 2, Salem, OR 97301, USA");
    assertThat(TRANSLATOR.join(new String[] {"Lindenweg 4", null, "Bonn", "", "53111", "DE"}))
        .isEqualTo("Lindenweg 4, 53111 Bonn, DE");
    assertThat(TRANSLATOR.join(new String[] {null, null, "Salem", null, null, null}))
        .isEqualTo("Salem");
  }

  @Test
  void leavesOversizedTextUnparsed() {
    assertThat(TRANSLATOR.split("1 " + "A".repeat(200_000) + " St, Salem, OR 97301")).isNull();
    assertThat(TRANSLATOR.split("1 Elm St, " + "#1 ".repeat(30) + "Salem, OR 97301")).isNull();
  }

  @Property(tries = 2000, seed = "1")
  void acceptsAnyText(@ForAll String text) {
    assertKeepsTokens(text);
  }

  @Test
  void keepsEveryTokenOfFuzzedAddresses() {
    assertThat(fuzzAddresses().stream().filter(text -> assertKeepsTokens(text)).count())
        .isGreaterThan(10_000);
  }

  /**
   * Nodes with equal versions must derive equal values, so a changed result needs a new version.
   */
  @Test
  void resultsChangeOnlyWithTheVersion() {
    CRC32C checksum = new CRC32C();
    Stream.concat(ALL.stream().map(Example::text), fuzzAddresses().stream())
        .map(text -> new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8))
        .forEach(
            text -> checksum.update((splitText(text) + "\n").getBytes(StandardCharsets.UTF_8)));

    assertThat(Map.entry(TRANSLATOR.getVersion(), checksum.getValue()))
        .isEqualTo(Map.entry(2, 3_860_185_831L));
  }

  /** Splices, truncates and corrupts labelled addresses, which reaches deep into the grammars. */
  private static List<String> fuzzAddresses() {
    SplittableRandom random = new SplittableRandom(1);
    String alphabet = " ,\n#-./()'&:019AaÉß\u0000\ud83d";
    List<String> texts = new ArrayList<>();
    for (int i = 0; i < 200_000; i++) {
      StringBuilder text = new StringBuilder(ALL.get(random.nextInt(ALL.size())).text());
      for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
        String donor = random.nextBoolean() ? alphabet : ALL.get(random.nextInt(ALL.size())).text();
        int from = random.nextInt(donor.length());
        int start = random.nextInt(text.length() + 1);
        text.replace(
            start,
            start + random.nextInt(1 << random.nextInt(7)),
            donor.substring(from, Math.min(donor.length(), from + random.nextInt(8))));
      }
      texts.add(text.toString());
    }
    return texts;
  }

  private static boolean assertKeepsTokens(String text) {
    String[] fields = TRANSLATOR.split(text);
    if (fields != null) {
      assertThat(fields[0]).as(text).isNotBlank();
      assertThat(fields[2]).as(text).isNotBlank();
      assertThat(sortTokens(TRANSLATOR.join(fields))).as(text).isEqualTo(sortTokens(text));
    }
    return fields != null;
  }

  private static List<String> sortTokens(String text) {
    return TOKEN.matcher(text).results().map(MatchResult::group).sorted().toList();
  }

  private static List<Example> findUnparsed(List<Example> examples) {
    return examples.stream()
        .filter(example -> example.expected() != null && splitText(example.text()) == null)
        .toList();
  }

  private static String splitText(String text) {
    String[] fields = TRANSLATOR.split(text);
    return fields == null
        ? null
        : Arrays.stream(fields)
            .map(field -> Objects.toString(field, ""))
            .collect(Collectors.joining("|"));
  }

  private static List<Example> loadExamples(String name) {
    try {
      return Resources.readLines(Resources.getResource(Example.class, name), StandardCharsets.UTF_8)
          .stream()
          .filter(line -> !line.startsWith(";"))
          .map(line -> Splitter.on(" => ").splitToList(line.translateEscapes()))
          .map(parts -> new Example(parts.getFirst(), parts.size() > 1 ? parts.getLast() : null))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
