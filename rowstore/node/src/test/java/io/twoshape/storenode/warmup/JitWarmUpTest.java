package io.twoshape.storenode.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.disk.FileTrees;
import io.twoshape.server.disk.UncheckedIo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JitWarmUpTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path dataDirectory;

  @Test
  void completesAMigrationAndReleasesItsFiles() {
    Status status = runMigration(500, TIMEOUT);

    assertThat(status.phase()).isEqualTo(Phase.CONTRACT);
    assertThat(status.primarySite()).isEqualTo(Site.B);
    assertThat(status.switches().completedCount()).isEqualTo(1 + 2 * WarmUpOperator.ROLLBACK_COUNT);
    assertThat(dataDirectory).isEmptyDirectory();
    assertThat(listOpenFiles()).noneMatch(file -> file.startsWith(dataDirectory));
  }

  @Test
  void timeoutEndsTheRunAndDeletesItsFiles() {
    assertThatThrownBy(() -> runMigration(Integer.MAX_VALUE, Duration.ofSeconds(1)))
        .hasCauseInstanceOf(TimeoutException.class);
    assertThat(dataDirectory).isEmptyDirectory();
  }

  @Test
  void diskFailureIsReportedToTheCaller() throws IOException {
    Files.createFile(dataDirectory.resolve("rehearsal"));

    assertThatThrownBy(() -> runMigration(500, TIMEOUT))
        .isInstanceOf(CompletionException.class)
        .hasCauseInstanceOf(UncheckedIOException.class);
  }

  private Status runMigration(int requestCount, Duration timeout) {
    return JitWarmUp.runMigration(
        dataDirectory.resolve("rehearsal"), requestCount, LinkConditions.NONE, timeout);
  }

  /** Returns no file on a system without /proc. */
  private static List<Path> listOpenFiles() {
    Path descriptors = Path.of("/proc/self/fd");
    return Files.exists(descriptors)
        ? FileTrees.listChildren(descriptors).stream()
            .filter(Files::isRegularFile)
            .map(descriptor -> UncheckedIo.call(() -> Files.readSymbolicLink(descriptor)))
            .toList()
        : List.of();
  }
}
