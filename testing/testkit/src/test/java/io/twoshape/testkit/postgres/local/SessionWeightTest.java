package io.twoshape.testkit.postgres.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SessionWeightTest {
  @TempDir Path procDirectory;

  @ParameterizedTest
  @CsvSource({"10, 20, -20", "5, 20, ''", "10, 10, ''"})
  void weightRisesOnlyIfBothProcessesLeadTheirSessions(
      long generatorSession, long pgbouncerSession, String expectedNice) throws IOException {
    createProcess(10, generatorSession);
    createProcess(20, pgbouncerSession);

    SessionWeight.raiseWeight(procDirectory, 10, 20);

    assertThat(procDirectory.resolve("20/autogroup")).hasContent(expectedNice);
  }

  private void createProcess(long pid, long session) throws IOException {
    Path directory = Files.createDirectory(procDirectory.resolve(Long.toString(pid)));
    Files.writeString(
        directory.resolve("stat"), "%d (a) b) S 1 %d %d 0 -1\n".formatted(pid, pid, session));
    Files.createFile(directory.resolve("autogroup"));
  }
}
