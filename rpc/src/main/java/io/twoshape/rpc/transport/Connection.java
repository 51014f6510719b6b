package io.twoshape.rpc.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.twoshape.core.codec.MalformedDataException;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.Network;
import io.twoshape.rpc.transport.FrameCodec.Frame;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One socket, from its handshake to its close. Invalid input closes it and affects nothing else.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The channel's close future reports every failure.
final class Connection extends ByteToMessageDecoder {
  static final int HANDSHAKE_FRAME_BYTES_MAX = 1024;
  private static final int HANDSHAKE_TICK_COUNT_MAX = 20;
  private static final int DEFERRED_BYTES_MAX = 32 << 10;

  /**
   * Only a client that has closed its side exceeds this: Netty then reads its whole socket buffer.
   */
  private static final int SUSPENDED_BYTES_MAX = 256 << 10;

  /**
   * Bounds a connection's turn while others wait. With whole socket buffers, a round over the
   * clients outlasts their ping timeout (journal/partition-recovery.md).
   */
  private static final int TURN_FRAME_COUNT = 32;

  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  /** Receives a connection's events. */
  interface Listener {

    void onAuthenticated(Connection connection, Remote remote);

    /** Returns whether a connection may handle its input now. */
    default boolean acceptsInput() {
      return true;
    }

    /** Returns the budget of these connections' input, if they come from clients. */
    default @Nullable InputBudget getInputBudget() {
      return null;
    }

    /** Runs {@code reader} once input is accepted again. */
    default void deferInput(Runnable reader) {}

    /** Handles a frame. A RefusalException or MalformedDataException closes the connection. */
    void onFrame(Remote remote, Frame frame);

    /** Reports why either side refused the connection. */
    void onRejected(RefusalException reason);

    /** Reports the close of an authenticated connection. */
    void onClosed(Connection connection, Remote remote);
  }

  /**
   * Only {@link #transitionTo} changes the state. The legal transitions are:
   *
   * <pre>
   * HANDSHAKING to OPEN   the peer is authenticated
   * OPEN to MOVING        the channel leaves its thread
   * MOVING to OPEN        the target thread has registered the channel
   * any to CLOSED         this side closes the channel, or a client's channel has closed
   * </pre>
   */
  private enum State {
    HANDSHAKING,
    OPEN,
    MOVING,
    CLOSED
  }

  private final Channel channel;
  private final Handshake handshake;
  private final LivenessMonitor liveness = new LivenessMonitor();
  private ConnectionGroup group;
  private @Nullable Remote remote;
  private @Nullable FrameWriter writer;
  private @Nullable ClientFrameReader clientReader;

  /** The listener that holds this connection as authenticated. */
  private @Nullable Listener closeListener;

  private int payloadBytesMax = HANDSHAKE_FRAME_BYTES_MAX;
  private int handshakeTickCount;
  private State state = State.HANDSHAKING;

  /**
   * Whether input waits for the listener's quota or budget, or for the verification of the peer.
   */
  private boolean inputSuspended;

  Connection(ConnectionGroup group, Channel channel, Handshake handshake) {
    this.group = group;
    this.channel = channel;
    this.handshake = handshake;
    // By default, a stream of large frames grows the input buffer to 4 MiB.
    setDiscardAfterReads(1);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext handlerContext) {
    // Input can resume after a partition while output still waits for TCP's retransmission backoff.
    channel
        .config()
        .setOption(
            EpollChannelOption.TCP_USER_TIMEOUT,
            (int) LivenessMonitor.HEARTBEAT_TIMEOUT.toMillis());
    if (!isOutbound()) {
      channel
          .config()
          .setRecvByteBufAllocator(
              new LimitedReadAllocator(
                  channel.config().getRecvByteBufAllocator(),
                  () -> clientReader == null ? Integer.MAX_VALUE : clientReader.getReadBytesMax()));
    }
    group.addConnection(this);
    // Deferred, so that no listener runs inside the send that found the socket closed.
    channel.closeFuture().addListener(future -> group.loop.execute(this::onClosed));
  }

  private void transitionTo(State next) {
    boolean legal =
        switch (next) {
          case HANDSHAKING -> false;
          case OPEN -> state == State.HANDSHAKING || state == State.MOVING;
          case MOVING -> state == State.OPEN;
          case CLOSED -> true;
        };
    if (!legal) {
      throw new IllegalStateException("illegal transition from state " + state + " to " + next);
    }
    state = next;
    if (next == State.OPEN) {
      Remote authenticated = Objects.requireNonNull(remote);
      writer = new FrameWriter(group, channel, authenticated, liveness);
      closeListener = group.listener;
      InputBudget inputBudget = group.listener.getInputBudget();
      if (inputBudget != null) {
        clientReader =
            new ClientFrameReader(inputBudget, () -> group.listener.deferInput(this::resumeInput));
      }
      group.listener.onAuthenticated(this, authenticated);
    } else if (next == State.MOVING) {
      // Both belong to the thread that the channel leaves.
      writer = null;
      closeListener = null;
    }
  }

  private void onClosed() {
    if (clientReader != null) {
      clientReader.close();
      clientReader = null;
      transitionTo(State.CLOSED);
    }
    updateBudget();
    group.removeConnection(this);
    if (closeListener != null) {
      closeListener.onClosed(this, Objects.requireNonNull(remote));
    }
  }

  private void updateBudget() {
    if (writer != null) {
      writer.updateBudget();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext handlerContext) {
    handshake.start(this::sendTransportMessage);
  }

  /** Moves a connection that has just been authenticated to {@code target} and its thread. */
  void moveTo(ConnectionGroup target) {
    transitionTo(State.MOVING);
    channel.config().setAutoRead(false);
    channel
        .deregister()
        .addListener(
            deregistered -> {
              if (channel.isOpen()) {
                group.removeConnection(this);
                group = target;
                target
                    .loop
                    .getNettyLoop()
                    .register(channel)
                    .addListener(
                        registered -> {
                          if (registered.isSuccess()) {
                            finishMove();
                          }
                        });
              }
            });
  }

  private void finishMove() {
    group.addConnection(this);
    if (state == State.MOVING) {
      transitionTo(State.OPEN);
      resumeInput();
    }
  }

  void send(Frame frame) {
    Objects.requireNonNull(writer, "connection is not authenticated").write(frame);
  }

  boolean isHandshaking() {
    return state == State.HANDSHAKING;
  }

  boolean isOutbound() {
    return handshake instanceof InitiatorHandshake;
  }

  /** A handshake that resumes a TLS session does not validate the listener's certificate again. */
  boolean isPeerCertificateValid() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    try {
      if (tls != null) {
        ((X509Certificate) tls.engine().getSession().getPeerCertificates()[0]).checkValidity();
      }
      return true;
    } catch (SSLException | CertificateException e) {
      return false;
    }
  }

  boolean isCongested() {
    return writer != null && writer.isCongested();
  }

  void onTick() {
    updateBudget();
    if (clientReader != null && clientReader.isWaiting()) {
      // The client's input is in the socket.
      liveness.onBytesReceived();
      liveness.onDataReceived();
    }
    LivenessMonitor.Action action =
        clientReader != null && !inputSuspended && clientReader.checkStalled()
            ? LivenessMonitor.Action.CLOSE
            : liveness.onTick();
    if (state == State.HANDSHAKING) {
      if (++handshakeTickCount > HANDSHAKE_TICK_COUNT_MAX) {
        close();
      }
    } else if (action == LivenessMonitor.Action.SEND_HEARTBEAT) {
      sendTransportMessage(new TransportMessage.Heartbeat());
    } else if (action == LivenessMonitor.Action.CLOSE) {
      LOG.debug("Closing the unresponsive connection to {}", channel.remoteAddress());
      close();
    }
  }

  void close() {
    transitionTo(State.CLOSED);
    if (writer != null) {
      writer.flush();
    }
    // Closing below the TLS handler skips close_notify, which would wait for an unresponsive peer.
    ChannelHandlerContext firstHandler = channel.pipeline().firstContext();
    if (firstHandler != null) {
      firstHandler.close();
    }
  }

  @Override
  protected void decode(ChannelHandlerContext handlerContext, ByteBuf input, List<Object> output) {
    liveness.onBytesReceived();
    if (group.ownedByClient || (remote != null && !remote.isNode())) {
      group.loop.countClientRead();
    }
    if (state == State.MOVING) {
      return;
    }
    if (state == State.CLOSED
        || (inputSuspended
            && clientReader != null
            && input.readableBytes() > SUSPENDED_BYTES_MAX)) {
      input.skipBytes(input.readableBytes());
      close();
    } else if (!inputSuspended && group.listener.acceptsInput()) {
      handleFrames(input);
    } else {
      deferInput(input);
    }
    chargeInput(input);
  }

  private void chargeInput(ByteBuf input) {
    if (clientReader != null) {
      clientReader.setBufferedBytes(input.isReadable() ? input.capacity() : 0);
    }
  }

  private boolean canReadAhead(ByteBuf input) {
    return input.readableBytes() <= DEFERRED_BYTES_MAX
        && (clientReader == null || clientReader.canReadAhead());
  }

  private void deferInput(ByteBuf input) {
    if (!canReadAhead(input)) {
      channel.config().setAutoRead(false);
    }
    if (!inputSuspended) {
      inputSuspended = true;
      group.listener.deferInput(this::resumeInput);
    }
  }

  /** Unlike the superclass, asks for no more input while reading is suspended. */
  @Override
  public void channelReadComplete(ChannelHandlerContext handlerContext) {
    discardSomeReadBytes();
  }

  /** Keeps further input unread until {@link #resumeInput}, which a later task must call. */
  void suspendInput() {
    inputSuspended = true;
  }

  void resumeInput() {
    inputSuspended = false;
    handleFrames(internalBuffer());
    chargeInput(internalBuffer());
    if (!inputSuspended || canReadAhead(internalBuffer())) {
      channel.config().setAutoRead(true);
    }
  }

  private void handleFrames(ByteBuf input) {
    try {
      for (int frameCount = 0; state != State.CLOSED && input.isReadable(); frameCount++) {
        if (state == State.MOVING || inputSuspended) {
          return;
        }
        if (frameCount >= TURN_FRAME_COUNT && !group.listener.acceptsInput()) {
          deferInput(input);
          return;
        }
        Frame frame =
            clientReader == null
                ? FrameCodec.getForThread().readFrame(input, payloadBytesMax)
                : clientReader.readFrame(input);
        if (frame == null) {
          liveness.onDataReceived();
          if (clientReader != null && clientReader.isWaiting()) {
            inputSuspended = true;
            channel.config().setAutoRead(false);
          }
          return;
        }
        onFrame(frame);
      }
    } catch (RefusalException e) {
      reject(e.getCode(), e.getMessage());
    } catch (MalformedDataException e) {
      reject(ErrorCode.BAD_REQUEST, "malformed message: " + e.getMessage());
    }
    input.skipBytes(input.readableBytes());
  }

  private void onFrame(Frame frame) {
    if (frame.protocolId() == TransportMessage.PROTOCOL_ID) {
      onTransportMessage(frame.decode(TransportMessage.CODEC));
    } else if (state == State.HANDSHAKING) {
      throw new RefusalException(ErrorCode.UNAUTHENTICATED, "a message preceded the handshake");
    } else {
      liveness.onDataReceived();
      group.listener.onFrame(Objects.requireNonNull(remote), frame);
    }
  }

  private void onTransportMessage(TransportMessage message) {
    if (message instanceof TransportMessage.Reject reject) {
      closeWithReason(reject.code(), reject.message());
    } else if (state == State.HANDSHAKING) {
      remote = handshake.onMessage(message, this::sendTransportMessage);
      if (remote != null) {
        payloadBytesMax = remote.isNode() ? Network.MESSAGE_BYTES_MAX : Limits.REQUEST_BYTES_MAX;
        transitionTo(State.OPEN);
      }
    }
  }

  private void sendTransportMessage(TransportMessage message) {
    ByteBuf buffer = channel.alloc().ioBuffer();
    byte[] payload = TransportMessage.CODEC.encode(message);
    new Frame(TransportMessage.PROTOCOL_ID, payload, payload.length).writeTo(buffer);
    channel.writeAndFlush(buffer);
  }

  void reject(ErrorCode code, String message) {
    sendTransportMessage(new TransportMessage.Reject(code, message));
    closeWithReason(code, message);
  }

  private void closeWithReason(ErrorCode code, String message) {
    if (state != State.CLOSED) {
      // The reason may come from an unauthenticated peer, and is logged.
      String reason = message.replaceAll("\\p{Cc}", " ");
      group.listener.onRejected(
          new RefusalException(
              code, "connection with " + channel.remoteAddress() + " was refused: " + reason));
    }
    close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable error) {
    if (error.getCause() instanceof SSLException cause) {
      closeWithReason(
          ErrorCode.UNAUTHENTICATED,
          "TLS failed ("
              + cause.getClass().getSimpleName()
              + "); check that the node uses TLS, the CA certificate and the host name");
    } else if (state != State.CLOSED) {
      if (!(error instanceof IOException)) {
        LOG.warn("Closing the connection with {}", channel.remoteAddress(), error);
      }
      close();
    }
  }
}
