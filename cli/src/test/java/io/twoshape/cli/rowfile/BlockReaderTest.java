package io.twoshape.cli.rowfile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockReaderTest {
  private static final List<String> TOKENS =
      List.of(
          "\"",
          "\"\"",
          ",",
          "\t",
          " ",
          "\0",
          "\n",
          "\r",
          "\r\n",
          "a",
          "é",
          "\u2003",
          "longer text");
  private static final String LONG_TEXT =
      IntStream.range(0, 100_000).mapToObj(i -> i + "é😀\n").collect(Collectors.joining());

  @Property(tries = 20_000, seed = "1")
  void csvBlocksHaveTheRecordsAndLineNumbersOfTheWholeText(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    String separator = random.nextBoolean() ? "," : "\t";
    String text =
        random
            .ints(random.nextInt(16), 0, TOKENS.size())
            .mapToObj(TOKENS::get)
            .collect(Collectors.joining());
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    InputStream shortReads =
        new ByteArrayInputStream(bytes) {
          @Override
          public synchronized int read(byte[] target, int offset, int length) {
            return super.read(target, offset, Math.min(length, 1 + random.nextInt(12)));
          }
        };

    List<TextBlock> blocks = readBlocks(shortReads, 1, separator);

    assertThat(joinBlocks(blocks)).isEqualTo(text);
    List<String> expected = describeRecords(text, 1, separator);
    List<String> actual = new ArrayList<>();
    for (TextBlock block : blocks) {
      List<String> records = describeRecords(block.decodeText(), block.firstLine(), separator);
      if (!actual.contains("invalid")) {
        assertThat(records).hasSizeLessThan(2);
        actual.addAll(records);
      }
    }
    assertThat(actual).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void readsSeveralBuffersAfterAByteOrderMark(Charset charset) {
    byte[] bytes = ("\ufeff" + LONG_TEXT).getBytes(charset);

    List<TextBlock> blocks = readBlocks(new ByteArrayInputStream(bytes), 512, "");

    assertThat(joinBlocks(blocks)).isEqualTo(LONG_TEXT);
    assertThat(blocks)
        .allSatisfy(
            block -> assertThat(block.decodeText()).startsWith(block.firstLine() - 1 + "é"));
  }

  @Test
  void refusesAnInvalidByteInALaterBlock() {
    byte[] bytes = LONG_TEXT.getBytes(StandardCharsets.UTF_8);
    bytes[bytes.length - 2] = (byte) 0xff;

    assertThatThrownBy(() -> joinBlocks(readBlocks(new ByteArrayInputStream(bytes), 512, "")))
        .hasMessageContaining("not UTF-8");
  }

  private static List<TextBlock> readBlocks(
      InputStream input, int recordCountMax, String separators) {
    BlockReader reader = new BlockReader("f", input);
    return Stream.generate(() -> reader.readBlock(recordCountMax, separators))
        .takeWhile(Objects::nonNull)
        .toList();
  }

  private static String joinBlocks(List<TextBlock> blocks) {
    return blocks.stream().map(TextBlock::decodeText).collect(Collectors.joining());
  }

  private static List<String> describeRecords(String text, long firstLine, String separator) {
    List<String> descriptions = new ArrayList<>();
    try {
      for (var record : CsvRowReader.createParser(text, separator)) {
        descriptions.add(firstLine + record.line() + ": " + record.cells());
      }
    } catch (CsvParseException _) {
      descriptions.add("invalid");
    }
    return descriptions;
  }
}
