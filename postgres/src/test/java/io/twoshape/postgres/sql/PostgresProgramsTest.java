package io.twoshape.postgres.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class PostgresProgramsTest {
  @Test
  void errorPipeStaysOpenUntilItsReaderHasEnded() throws Exception {
    SlowErrorPipeProcess process = new SlowErrorPipeProcess();

    assertThat(PostgresPrograms.readOutput(process, "psql", Duration.ofMinutes(1))).isEmpty();

    assertThat(process.closedDuringRead).isFalse();
  }

  @Test
  void programIsEndedAtItsTimeout() throws Exception {
    Process process = new ProcessBuilder("sleep", "600").start();

    assertThatThrownBy(() -> PostgresPrograms.readOutput(process, "sleep", Duration.ZERO))
        .hasMessage("sleep did not end within 0 s");

    assertThat(process.waitFor(Duration.ofMinutes(1))).isTrue();
  }

  /** Reports success while its standard error is being read. That read ends with the process. */
  private static final class SlowErrorPipeProcess extends Process {
    final AtomicBoolean closedDuringRead = new AtomicBoolean();
    private final CountDownLatch readStarted = new CountDownLatch(1);
    private final Process delegate;

    SlowErrorPipeProcess() throws IOException {
      delegate = new ProcessBuilder("sleep", "600").start();
    }

    @Override
    public InputStream getErrorStream() {
      return new InputStream() {
        @Override
        public int read() {
          readStarted.countDown();
          delegate.onExit().join();
          return -1;
        }

        @Override
        public int read(byte[] buffer, int offset, int length) {
          return read();
        }

        @Override
        public void close() {
          closedDuringRead.set(delegate.isAlive());
        }
      };
    }

    /** Closes the pipes, as the JDK's implementation does. */
    @Override
    public void destroy() {
      closedDuringRead.set(delegate.isAlive());
      delegate.destroy();
    }

    @Override
    public boolean waitFor(long timeout, TimeUnit unit) throws InterruptedException {
      return readStarted.await(timeout, unit);
    }

    @Override
    public int waitFor() {
      throw new UnsupportedOperationException();
    }

    @Override
    public int exitValue() {
      return 0;
    }

    @Override
    public InputStream getInputStream() {
      return InputStream.nullInputStream();
    }

    @Override
    public OutputStream getOutputStream() {
      return OutputStream.nullOutputStream();
    }

    @Override
    public ProcessHandle toHandle() {
      return delegate.toHandle();
    }
  }
}
