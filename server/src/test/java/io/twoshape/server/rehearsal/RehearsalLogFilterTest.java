package io.twoshape.server.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.rpc.loop.NettyEventLoop;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;

class RehearsalLogFilterTest {
  @Test
  void disablesLoggingOnlyOnTheThreadsOfARehearsal() {
    Logger logger = new RehearsalLogFilter().getLoggerFactory().getLogger("test");
    try (NettyEventLoop rehearsalLoop = new NettyEventLoop(Rehearsal.THREAD_NAME, _ -> {});
        NettyEventLoop nodeLoop = new NettyEventLoop("node", _ -> {})) {
      assertThat(rehearsalLoop.<Boolean>call(logger::isErrorEnabled)).isFalse();
      assertThat(nodeLoop.<Boolean>call(logger::isErrorEnabled)).isTrue();
    }
  }
}
