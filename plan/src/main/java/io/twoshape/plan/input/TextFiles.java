package io.twoshape.plan.input;

import com.google.common.io.CharSource;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Reads text in UTF-8, or in UTF-16 with a byte order mark. */
public final class TextFiles {
  /** The size limit of a file that is read whole. */
  public static final int FILE_BYTES_MAX = 256 << 10;

  private TextFiles() {}

  /** Returns a reader that skips a byte order mark and throws on malformed input. */
  public static Reader createReader(InputStream input) {
    return new UnicodeReader(input);
  }

  public static InputStream encodeAsUtf8(Reader reader) throws IOException {
    CharSource text =
        new CharSource() {
          @Override
          public Reader openStream() {
            return reader;
          }
        };
    return text.asByteSource(StandardCharsets.UTF_8).openStream();
  }

  /** Returns the text of a configuration file, or throws {@link InvalidInputException}. */
  public static String read(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] content = input.readNBytes(FILE_BYTES_MAX + 1);
      requireSizeWithinLimit(file.toString(), content.length);
      return createReader(new ByteArrayInputStream(content)).readAllAsString();
    } catch (IOException e) {
      throw describeFailure(file.toString(), e);
    }
  }

  /** Converts a read failure to an error that names its cause. */
  public static InvalidInputException describeFailure(String fileName, IOException failure) {
    String reason =
        switch (failure) {
          case NoSuchFileException _ -> "no such file or directory";
          case AccessDeniedException _ -> "permission denied";
          case CharacterCodingException _ -> "the encoding is not UTF-8; save the file as UTF-8";
          default -> String.valueOf(failure.getMessage());
        };
    return new InvalidInputException(fileName, 0, reason);
  }

  static void requireSizeWithinLimit(String fileName, int size) {
    if (size > FILE_BYTES_MAX) {
      throw new InvalidInputException(
          fileName, 0, "the file exceeds the limit of " + FILE_BYTES_MAX + " bytes");
    }
  }
}
