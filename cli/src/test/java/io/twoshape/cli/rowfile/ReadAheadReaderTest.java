package io.twoshape.cli.rowfile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.plan.input.TextFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadAheadReaderTest {
  private static final String TEXT =
      IntStream.range(0, 300_000).mapToObj(number -> number + "é").collect(Collectors.joining());

  @Test
  void returnsTextOfSeveralBlocksInOrder() throws IOException {
    try (Reader reader = new ReadAheadReader(new StringReader(TEXT))) {
      assertThat(reader.readAllAsString()).isEqualTo(TEXT);
      assertThat(reader.read()).isEqualTo(-1);
    }
  }

  @Test
  void throwsTheFailureOfALaterBlock() throws IOException {
    byte[] bytes = TEXT.getBytes(StandardCharsets.UTF_8);
    bytes[bytes.length - 1] = (byte) 0xff;
    try (Reader reader =
        new ReadAheadReader(TextFiles.createReader(new ByteArrayInputStream(bytes)))) {
      assertThatThrownBy(reader::readAllAsString).isInstanceOf(CharacterCodingException.class);
    }
  }
}
