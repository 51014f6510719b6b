package io.twoshape.postgres.routing;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ExecutorService;

/** A proxy for PgBouncer's console that runs an action before it forwards each PAUSE. */
final class PauseInterceptor {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  volatile Runnable beforePause = () -> {};

  /** It runs until {@code threads} interrupts it. */
  PauseInterceptor(int consolePort, ExecutorService threads) throws IOException {
    var _ =
        threads.submit(
            () -> {
              try (listener) {
                while (true) {
                  Socket router = listener.accept();
                  Socket console = new Socket(InetAddress.getLoopbackAddress(), consolePort);
                  var _ = threads.submit(() -> copyBytes(router, console));
                  var _ = threads.submit(() -> copyBytes(console, router));
                }
              }
            });
  }

  int getPort() {
    return listener.getLocalPort();
  }

  private boolean copyBytes(Socket source, Socket target) throws IOException {
    try (target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 14];
      for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
        if (new String(buffer, 0, count, StandardCharsets.ISO_8859_1).contains("PAUSE \"")) {
          beforePause.run();
        }
        target.getOutputStream().write(buffer, 0, count);
      }
      return true;
    }
  }
}
