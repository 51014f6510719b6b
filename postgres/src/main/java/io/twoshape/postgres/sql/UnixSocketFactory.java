package io.twoshape.postgres.sql;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import javax.net.SocketFactory;

/** Gives pgJDBC a {@link Socket} over a Unix socket, for which the JDK has only a channel. */
public final class UnixSocketFactory extends SocketFactory {
  private final String path;

  public UnixSocketFactory(String path) {
    this.path = path;
  }

  @Override
  public Socket createSocket() throws IOException {
    return new ChannelSocket(SocketChannel.open(UnixDomainSocketAddress.of(path)));
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return createSocket();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return createSocket();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return createSocket();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return createSocket();
  }

  /** The inherited methods keep the timeout and TCP's options on a socket that never connects. */
  private static final class ChannelSocket extends Socket {
    private final SocketChannel channel;
    private final Selector selector;

    ChannelSocket(SocketChannel channel) throws IOException {
      this.channel = channel;
      channel.configureBlocking(false);
      selector = Selector.open();
    }

    @Override
    public boolean isConnected() {
      return true;
    }

    @Override
    public InputStream getInputStream() {
      return new InputStream() {
        @Override
        public int read() throws IOException {
          byte[] bytes = new byte[1];
          return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
          ByteBuffer buffer = ByteBuffer.wrap(bytes, offset, length);
          int byteCount;
          while ((byteCount = channel.read(buffer)) == 0 && length > 0) {
            awaitReadiness(SelectionKey.OP_READ);
          }
          return byteCount;
        }
      };
    }

    @Override
    public OutputStream getOutputStream() {
      return new OutputStream() {
        @Override
        public void write(int value) throws IOException {
          write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          ByteBuffer buffer = ByteBuffer.wrap(bytes, offset, length);
          while (buffer.hasRemaining()) {
            if (channel.write(buffer) == 0) {
              awaitReadiness(SelectionKey.OP_WRITE);
            }
          }
        }
      };
    }

    @Override
    public void close() throws IOException {
      try (channel;
          selector) {
        super.close();
      }
    }

    private void awaitReadiness(int operation) throws IOException {
      try {
        channel.register(selector, operation);
        if (selector.select(_ -> {}, getSoTimeout()) > 0) {
          return;
        }
      } catch (IllegalStateException e) {
        throw new IOException("the socket is closed", e);
      }
      if (Thread.currentThread().isInterrupted()) {
        close();
        throw new IOException("the thread was interrupted");
      }
      throw new SocketTimeoutException("the server did not answer within the socket's timeout");
    }
  }
}
