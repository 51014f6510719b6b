package io.twoshape.postgres.sql;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketOption;
import java.util.Map;
import javax.net.SocketFactory;
import jdk.net.ExtendedSocketOptions;

/**
 * Creates sockets that detect a dead or rebooted host within seconds, also while a long statement
 * runs. The system's default is 2 hours. pgJDBC instantiates this class by its name.
 */
public final class KeepaliveSocketFactory extends SocketFactory {
  /** A rebooted host resets the first probe, and a dead one fails after 8 s. */
  private static final Map<SocketOption<Integer>, Integer> OPTIONS =
      Map.of(
          ExtendedSocketOptions.TCP_KEEPIDLE, 2,
          ExtendedSocketOptions.TCP_KEEPINTERVAL, 1,
          ExtendedSocketOptions.TCP_KEEPCOUNT, 6);

  @Override
  public Socket createSocket() throws IOException {
    Socket socket = new Socket();
    for (Map.Entry<SocketOption<Integer>, Integer> option : OPTIONS.entrySet()) {
      if (socket.supportedOptions().contains(option.getKey())) {
        socket.setOption(option.getKey(), option.getValue());
      }
    }
    return socket;
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw createRefusal();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw createRefusal();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw createRefusal();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw createRefusal();
  }

  private static UnsupportedOperationException createRefusal() {
    return new UnsupportedOperationException("pgJDBC requests only unconnected sockets");
  }
}
