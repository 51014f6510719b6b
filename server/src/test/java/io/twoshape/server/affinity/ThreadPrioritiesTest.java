package io.twoshape.server.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.rpc.loop.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
final class ThreadPrioritiesTest {
  /** The index of the nice value among the fields that follow the name in a stat file. */
  private static final int NICE_FIELD_INDEX = 16;

  @ParameterizedTest
  @CsvSource({
    "BACKGROUND, 1, 10",
    "SITE_COPY, 1, 10",
    "LOG, 1, 0",
    "COMPACTION, 1, 0",
    "BACKGROUND, 100000, 0"
  })
  void lowersOnlyBackgroundThreadsOfNodesWithACoreEach(
      EventLoop.Pool pool, int nodeCount, int expectedIncrement) throws IOException {
    CompletableFuture<Integer> nice = new CompletableFuture<>();
    try (NettyEventLoop loop =
        new NettyEventLoop(
            "node",
            nice::completeExceptionally,
            new ThreadPriorities(nodeCount)::configurePoolThread)) {
      loop.offload(pool, ThreadPrioritiesTest::readNiceValue, nice::complete);

      assertThat(nice.join()).isEqualTo(Math.min(19, readNiceValue() + expectedIncrement));
    }
  }

  private static int readNiceValue() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(
        stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
  }
}
