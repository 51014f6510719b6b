package io.twoshape.postaladdress;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.plan.spi.TextFields;
import io.twoshape.plan.spi.Translator;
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
  private static final List<Example> AMBIGUOUS = loadExamples("ambiguous.txt");
  private static final List<Example> ALL =
      Stream.of(
              NORTH_AMERICAN,
              OTHER,
              EVALUATION,
              loadExamples("unusual.txt"),
              loadExamples("evaluation-7.txt"),
              AMBIGUOUS)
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
    assertThat(findUnparsed(NORTH_AMERICAN)).hasSizeLessThan(NORTH_AMERICAN.size() / 15);
    assertThat(findUnparsed(OTHER)).hasSizeLessThan(OTHER.size() / 10);
    assertThat(findUnparsed(EVALUATION)).hasSizeLessThan(EVALUATION.size() / 15);
  }

  @Test
  void splitsPlainAddressesAndDeclinesAmbiguousOnes() {
    assertThat(AMBIGUOUS)
        .allSatisfy(example -> assertThat(splitText(example.text())).isEqualTo(example.expected()));
    // Only the comma makes these ambiguous, and the labelled files must also hold without commas.
    assertThat(splitText("2200 State Highway, #35, Wall, NJ 07719")).isNull();
    assertThat(splitText("2200 State Highway, 35, Wall, NJ 07719")).isNull();
  }

  @Test
  void splitOfJoinRestoresEverySplit() {
    List<String> changedTexts = new ArrayList<>();
    for (String text : listAllTexts()) {
      String[] fields = TRANSLATOR.split(text);
      if (fields != null && !Arrays.equals(fields, TRANSLATOR.split(TRANSLATOR.join(fields)))) {
        changedTexts.add(text);
      }
    }
    assertThat(changedTexts).isEmpty();
  }

  /** A client may set any unit, and may omit the unit, region, postal code or country. */
  @Test
  void splitOfJoinRestoresEditedFieldsOrDeclines() {
    SplittableRandom random = new SplittableRandom(1);
    List<String[]> addresses =
        ALL.stream()
            .map(example -> TRANSLATOR.split(example.text()))
            .filter(Objects::nonNull)
            .toList();
    int declinedCount = 0;
    int tryCount = 50_000;
    for (int i = 0; i < tryCount; i++) {
      String[] fields = addresses.get(random.nextInt(addresses.size())).clone();
      fields[1] = addresses.get(random.nextInt(addresses.size()))[1];
      if (random.nextBoolean()) {
        fields[random.nextInt(3, 6)] = null;
      }
      String text = TRANSLATOR.join(fields);
      String[] actual = TRANSLATOR.split(text);
      if (actual == null) {
        declinedCount++;
      } else {
        assertThat(actual).as(text).isEqualTo(fields);
      }
    }
    assertThat(declinedCount).isLessThan(tryCount / 20);
  }

  @Test
  void equivalenceIgnoresOnlyPunctuationSpacingAndOrder() {
    String text = "Apt#4B, 12½ Elm St. & Oak;  Salem (OR) 97301";
    for (Translator translator : List.of(TRANSLATOR, new PostalAddressTranslator.Version2())) {
      assertThat(translator.isEquivalent(text, "12 ½ Elm St & Oak, Apt 4B, Salem, OR 97301"))
          .isTrue();
      assertThat(List.of("Apt", "4", "B", "½", "&", "Elm", "1"))
          .noneMatch(lost -> translator.isEquivalent(text, text.replace(lost, "")));
      assertThat(translator.isEquivalent("5-120 King St", "5120 King St")).isFalse();
      assertThat(translator.isEquivalent("Walla Walla", "Walla")).isFalse();
    }
  }

  @Test
  void everySplitIsRecoverableUnlessAFieldIsTruncated() {
    for (String text : listAllTexts()) {
      String[] fields = TRANSLATOR.split(text);
      if (fields != null) {
        assertThat(isRecoverable(text, fields)).as(text).isTrue();
        fields[2] = fields[2].replaceFirst("\\p{L}", "");
        assertThat(isRecoverable(text, fields)).as(text).isFalse();
      }
    }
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

  @Test
  void declinesAnUnlistedPlaceWhoseNameEndsWithAListedOne() {
    assertThat(TRANSLATOR.split("12 Main St East Selkirk MB R0E 0M0")).isNull();
    assertThat(TRANSLATOR.split("12 Main St E Selkirk MB")).isNull();
    assertThat(TRANSLATOR.split("12 Main St East Amherst NS B4H 3Y1")).isNull();
    assertThat(TRANSLATOR.split("12 King St E Hamilton ON L8N 1A1")).isNotNull();
  }

  @Test
  void declinesARemarkThatIsAlsoACity() {
    assertThat(TRANSLATOR.split("12 Elm St, Gate, OK, USA")).isNull();
  }

  @Property(tries = 2000, seed = "1")
  void acceptsAnyText(@ForAll String text) {
    assertKeepsTokens(text);
  }

  @Test
  void keepsEveryTokenOfFuzzedAddresses() {
    assertThat(fuzzAddresses().stream().filter(text -> assertKeepsTokens(text)).count())
        .isGreaterThan(8_000);
  }

  /**
   * Nodes with equal versions must derive equal values, so a changed result needs a new version.
   */
  @Test
  void resultsChangeOnlyWithTheVersion() {
    assertThat(Map.entry(TRANSLATOR.getVersion(), computeDigest(TRANSLATOR)))
        .isEqualTo(Map.entry(5, 3_338_459_018L));
  }

  /**
   * The digest was computed with the jar of release 0.1.0. After a change to the texts, compute it
   * with that jar again.
   */
  @Test
  void version2HasTheResultsOfTheRelease() {
    Translator released = new PostalAddressTranslator.Version2();

    assertThat(Map.entry(released.getVersion(), computeDigest(released)))
        .isEqualTo(Map.entry(2, 3_464_161_554L));
  }

  @Test
  void version3HasTheResultsOfTheRelease() {
    Translator released = new PostalAddressTranslator.Version3();
    assertThat(Map.entry(released.getVersion(), computeDigest(released)))
        .isEqualTo(Map.entry(3, 3_693_151_465L));
  }

  @Test
  void version4HasTheResultsOfTheRelease() {
    Translator released = new PostalAddressTranslator.Version4();
    assertThat(Map.entry(released.getVersion(), computeDigest(released)))
        .isEqualTo(Map.entry(4, 3_639_500_473L));
  }

  @Test
  void declinesADoubtfulLocalityAndSplitsAConfirmedOne() {
    assertThat(loadExamples("localities.txt"))
        .allSatisfy(
            example -> {
              assertThat(new PostalAddressTranslator.Version4().split(example.text())).isNotNull();
              assertThat(splitText(example.text())).isEqualTo(example.expected());
            });
  }

  @Test
  void declinesTheSplitsOfVersion3ThatHaveASecondReading() {
    assertThat(loadExamples("second-readings.txt"))
        .allSatisfy(
            example -> {
              assertThat(new PostalAddressTranslator.Version3().split(example.text())).isNotNull();
              assertThat(splitText(example.text())).isNull();
            });
  }

  @Test
  void shortZipWithADigitOfAnotherScriptIsUnparsed() {
    assertThat(TRANSLATOR.split("655 Aultman St, Ely, NV \u0663801")).isNull();
  }

  /** Covers the split of every text, and its join with each field removed in turn. */
  private static long computeDigest(Translator translator) {
    CRC32C checksum = new CRC32C();
    for (String text : listAllTexts()) {
      String[] fields = translator.split(text);
      StringBuilder results = new StringBuilder(Arrays.toString(fields));
      for (int i = 0; fields != null && i <= fields.length; i++) {
        String[] subset = fields.clone();
        if (i < fields.length) {
          subset[i] = null;
        }
        results.append('\n').append(translator.join(subset));
      }
      checksum.update(results.toString().getBytes(StandardCharsets.UTF_8));
    }
    return checksum.getValue();
  }

  private static List<String> listAllTexts() {
    return Stream.concat(ALL.stream().map(Example::text), fuzzAddresses().stream()).toList();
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

  private static boolean isRecoverable(String text, String[] values) {
    TextFields fields = new TextFields();
    Arrays.stream(values).forEach(fields::add);
    return TRANSLATOR.isRecoverable(ByteSlice.of(text.getBytes(StandardCharsets.UTF_8)), fields);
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
