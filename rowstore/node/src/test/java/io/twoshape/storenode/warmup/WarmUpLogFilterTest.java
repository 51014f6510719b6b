package io.twoshape.storenode.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.rpc.loop.NettyEventLoop;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;

class WarmUpLogFilterTest {
  @Test
  void disablesLoggingOnlyOnTheThreadsOfAWarmUp() {
    Logger logger = new WarmUpLogFilter().getLoggerFactory().getLogger("test");
    try (NettyEventLoop warmUpLoop = new NettyEventLoop(JitWarmUp.THREAD_NAME, _ -> {});
        NettyEventLoop nodeLoop = new NettyEventLoop("node", _ -> {})) {
      assertThat(warmUpLoop.<Boolean>call(logger::isErrorEnabled)).isFalse();
      assertThat(nodeLoop.<Boolean>call(logger::isErrorEnabled)).isTrue();
    }
  }
}
