package io.twoshape.cli.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportFileTest {
  @TempDir Path directory;

  @Test
  void failedExportLeavesNoFile() {
    runFailingExport(directory.resolve("rows.csv"));

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void failedExportKeepsAnEarlierFile() throws IOException {
    Path file = Files.writeString(directory.resolve("rows.csv"), "earlier");

    runFailingExport(file);

    assertThat(file).hasContent("earlier");
  }

  @Test
  void replacesTheTargetOfALinkOnlyAtTheEndAndKeepsItsPermissions() throws IOException {
    Path file = Files.writeString(directory.resolve("rows.csv"), "earlier");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    Path link = Files.createSymbolicLink(directory.resolve("link.csv"), file);

    ExportFile.writeContent(
        link,
        output -> {
          output.write('x');
          output.flush();
          assertThat(file).hasContent("earlier");
          return 1;
        });

    assertThat(link).isSymbolicLink().hasContent("x");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  private static void runFailingExport(Path file) {
    ExportFile.Content content =
        output -> {
          output.write(new byte[1 << 20]);
          throw new IOException("disk full");
        };
    assertThatIOException()
        .isThrownBy(() -> ExportFile.writeContent(file, content))
        .withMessage("disk full");
  }
}
