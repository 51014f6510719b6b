package io.twoshape.postgres;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;

/** A TCP proxy with a filter for each direction. A filter that throws closes the connection. */
public final class TestProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  /** New connections use these in turn. */
  public volatile List<Integer> serverPorts;

  public volatile UnaryOperator<String> requestFilter = UnaryOperator.identity();
  public volatile UnaryOperator<String> answerFilter = UnaryOperator.identity();

  public TestProxy(int serverPort) throws IOException {
    serverPorts = List.of(serverPort);
    var _ = threads.submit(this::acceptClients);
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  /** Keeps the open connections. */
  public void closeListener() throws IOException {
    listener.close();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }

  private boolean acceptClients() throws IOException {
    for (int index = 0; ; index++) {
      Socket client = listener.accept();
      List<Integer> ports = serverPorts;
      Socket server = new Socket(InetAddress.getLoopbackAddress(), ports.get(index % ports.size()));
      var _ = threads.submit(() -> copyBytes(client, server, text -> requestFilter.apply(text)));
      var _ = threads.submit(() -> copyBytes(server, client, text -> answerFilter.apply(text)));
    }
  }

  private static boolean copyBytes(Socket source, Socket target, UnaryOperator<String> filter)
      throws IOException {
    try (target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 14];
      for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
        String text = filter.apply(new String(buffer, 0, count, StandardCharsets.ISO_8859_1));
        target.getOutputStream().write(text.getBytes(StandardCharsets.ISO_8859_1));
      }
      return true;
    }
  }
}
