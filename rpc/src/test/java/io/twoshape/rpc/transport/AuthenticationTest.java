package io.twoshape.rpc.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.rpc.security.ClientCredentials;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.security.TlsIdentity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthenticationTest extends NetworkFixture {
  @TempDir Path directory;
  private NodeInfo address;

  @BeforeEach
  void allocateAddress() throws IOException {
    address = allocateNode(1, Site.A);
  }

  @Test
  void derivesTheRoleFromTheToken() throws Exception {
    Endpoint server = startNode(address, CREDENTIALS);
    NodeInfo seed = Seeds.parse(List.of("127.0.0.1:" + address.port())).get(0);
    startClient("operator-token", null).send(seed, OPERATOR, "status");
    assertThat(server.takeMessage().sender()).isEqualTo(new Peer(-1, Peer.Role.OPERATOR, "app-1"));
  }

  @Test
  void refusesAnInvalidToken() throws Exception {
    assertRejected(
        startNode(address, CREDENTIALS), startClient("invalid", null), APP, "token is not valid");
  }

  @Test
  void refusesProtocolsAboveTheRole() throws Exception {
    Endpoint server = startNode(address, CREDENTIALS);
    assertRejected(server, startClient("app-token", null), OPERATOR, "requires role OPERATOR");
    assertRejected(server, startClient("app-token", null), NODE, "requires role NODE");
    assertRejected(server, startClient("operator-token", null), NODE, "requires role NODE");
  }

  @Test
  void refusesAnAppTokenThatClaimsANodeId() throws Exception {
    Endpoint server = startNode(address, CREDENTIALS);
    Endpoint sender =
        startNode(
            allocateNode(2, Site.A), new NodeCredentials("cluster", "app-token", "b", "c", null));
    assertRejected(server, sender, APP, "cannot connect as a node");
  }

  @Test
  void refusesANodeOfAnotherCluster() throws Exception {
    Endpoint server = startNode(address, CREDENTIALS);
    assertRejected(
        server,
        startNode(allocateNode(2, Site.A), createCredentials("other", null)),
        NODE,
        "different clusters");
  }

  @Test
  void refusesAConnectionForAnotherNodeId() throws Exception {
    Endpoint server = startNode(createNodeInfo(9, Site.A, address.port()), CREDENTIALS);
    assertRejected(server, startClient("app-token", null), APP, "belongs to node 9");
  }

  @Test
  void sendsNeitherTokenNorDataToAListenerWithoutTheToken() throws Exception {
    try (ServerSocket listener = openServerSocket()) {
      Endpoint client = startClient("app-token", null);
      client.send(createNodeInfo(1, Site.A, listener.getLocalPort()), APP, "row data");
      try (Socket socket = listener.accept()) {
        socket
            .getOutputStream()
            .write(encodeFrame(new TransportMessage.Welcome(1, new byte[16], new byte[32])));
        assertThat(readToEnd(socket)).contains("app-1").doesNotContain("app-token", "row data");
      }
      assertThat(takeNext(client.rejections)).hasMessageContaining("not a node of this cluster");
    }
  }

  @Test
  void refusesAReplayedHandshake() {
    List<TransportMessage> recorded = new ArrayList<>();
    Handshake initiator =
        new InitiatorHandshake(
            new LocalIdentity("", 0, "app-1", null, new ClientCredentials("app-token", null)),
            address,
            APP.trafficClass());
    LocalIdentity listener =
        new LocalIdentity(
            "cluster", 1, "node-1", Site.A, CREDENTIALS.toClientCredentials(Peer.Role.NODE));
    Handshake acceptor = new AcceptorHandshake(CREDENTIALS, listener, -1);
    initiator.start(recorded::add);
    acceptor.onMessage(recorded.get(0), welcome -> initiator.onMessage(welcome, recorded::add));
    assertThat(acceptor.onMessage(recorded.get(1), message -> {})).isNotNull();

    Handshake secondAcceptor = new AcceptorHandshake(CREDENTIALS, listener, -2);
    assertThat(secondAcceptor.onMessage(recorded.get(0), message -> {})).isNull();
    assertThatThrownBy(() -> secondAcceptor.onMessage(recorded.get(1), message -> {}))
        .isInstanceOf(RefusalException.class);
  }

  @Test
  void refusesInvalidFramesBeforeTheHandshake() throws Exception {
    Endpoint server = startNode(address, CREDENTIALS);
    assertThat(exchangeBytes(new byte[] {0, 0, 4, 1, 0})).contains("the limit is 1024");
    assertThat(exchangeBytes(new byte[] {0, 0, 0, 1, 1, 0})).contains("preceded the handshake");
    assertThat(exchangeBytes(new byte[] {0, 0, 0, 1, 0, 99})).contains("wire version 99");
    assertThat(server.messages).isEmpty();
  }

  @Test
  void refusesAnOversizedClientFrame() throws Exception {
    Endpoint server = startNode(address, CREDENTIALS);
    Endpoint client = startClient("app-token", null);
    client.send(address, APP, "x".repeat(Limits.REQUEST_BYTES_MAX));
    assertThat(takeNext(client.disconnects)).isEqualTo(1);
    assertThat(server.messages).isEmpty();
  }

  @Test
  void refusesPlaintextOffLoopback() throws Exception {
    NodeInfo wildcard = new NodeInfo(1, NodeInfo.Role.STORE, Site.A, "0.0.0.0", address.port(), 0);
    assertThatThrownBy(() -> startNode(wildcard, CREDENTIALS)).hasMessageContaining("requires TLS");

    // The wildcard is not a loopback address, yet without the check it would reach only this test's
    // node.
    Endpoint server = startNode(address, CREDENTIALS);
    address = wildcard;
    assertRejected(server, startClient("app-token", null), APP, "requires TLS");
  }

  @Test
  void exchangesMessagesOverTls() throws Exception {
    TlsIdentity identity = createIdentity("127.0.0.1");
    Endpoint server = startNode(address, createCredentials("cluster", identity));
    Endpoint client = startClient("app-token", identity.caCertificate());
    client.send(address, APP, "request");
    String reply = "x".repeat(3 << 20);
    server.send(server.takeMessage().sender().id(), APP, reply);
    assertThat(client.takeMessage().text()).isEqualTo(reply);
  }

  @Test
  void probeFailsOnceTheCertificateOfAConnectedNodeHasExpired() throws Exception {
    // Loading the TLS library can take longer than the certificate's lifetime.
    NodeCredentials lasting = createCredentials("cluster", createIdentity("127.0.0.1"));
    NodeInfo warmAddress = allocateNode(address.id() + 2, Site.A);
    Endpoint warmServer = startNode(warmAddress, lasting);
    startNode(allocateNode(address.id() + 3, Site.B), lasting).send(warmAddress, NODE, "warm-up");
    warmServer.takeMessage();

    Duration lifetime = Duration.ofSeconds(6);
    NodeCredentials credentials =
        createCredentials("cluster", createIdentity("127.0.0.1", lifetime));
    Instant expiry = Instant.now().plus(lifetime);
    assertThat(credentials.tls().readExpiryMillis())
        .isBetween(expiry.minusSeconds(60).toEpochMilli(), expiry.toEpochMilli());
    Endpoint server = startNode(address, credentials);
    Endpoint prober = startNode(allocateNode(address.id() + 1, Site.B), credentials);
    BlockingQueue<String> connectedProbes = new LinkedBlockingQueue<>();
    prober.send(address, NODE, "before the expiry");
    server.takeMessage();
    loop.execute(
        () -> prober.network.probeConnection(address.id(), () -> connectedProbes.add("valid")));
    assertThat(takeNext(connectedProbes)).isEqualTo("valid");

    TimeUnit.MILLISECONDS.sleep(Duration.between(Instant.now(), expiry).toMillis() + 100);
    loop.execute(
        () -> prober.network.probeConnection(address.id(), () -> connectedProbes.add("expired")));

    assertThat(takeNext(prober.rejections)).hasMessageContaining("TLS failed");
    prober.send(address, NODE, "after the expiry");
    assertThat(server.takeMessage().text()).isEqualTo("after the expiry");
    assertThat(connectedProbes).isEmpty();
    assertThat(prober.disconnects).isEmpty();
  }

  @Test
  void refusesACertificateOfAnotherAuthority() throws Exception {
    Endpoint server = startNode(address, createCredentials("cluster", createIdentity("127.0.0.1")));
    assertRejected(
        server,
        startClient("app-token", createIdentity("127.0.0.1").caCertificate()),
        APP,
        "TLS failed");
  }

  @Test
  void refusesACertificateOfAnotherHost() throws Exception {
    TlsIdentity identity = createIdentity("127.0.0.2");
    Endpoint server = startNode(address, createCredentials("cluster", identity));
    assertRejected(server, startClient("app-token", identity.caCertificate()), APP, "TLS failed");
  }

  private void assertRejected(
      Endpoint server, Endpoint sender, Protocol<String> protocol, String expectedReason)
      throws InterruptedException {
    sender.send(address, protocol, "request");
    assertThat(takeNext(sender.rejections)).hasMessageContaining(expectedReason);
    assertThat(takeNext(sender.disconnects)).isEqualTo(address.id());
    assertThat(server.messages).isEmpty();
  }

  private TlsIdentity createIdentity(String ipAddress) throws Exception {
    return createIdentity(ipAddress, Duration.ofDays(1));
  }

  private TlsIdentity createIdentity(String ipAddress, Duration lifetime) throws Exception {
    X509Bundle authority =
        new CertificateBuilder().subject("CN=ca").setIsCertificateAuthority(true).buildSelfSigned();
    X509Bundle node =
        new CertificateBuilder()
            .subject("CN=node")
            .addSanIpAddress(ipAddress)
            .notAfter(Instant.now().plus(lifetime))
            .addExtendedKeyUsageServerAuth()
            .buildIssuedBy(authority);
    return new TlsIdentity(
        writePem(authority.getCertificatePEM()),
        writePem(node.getCertificatePEM()),
        writePem(node.getPrivateKeyPEM()));
  }

  private Path writePem(String content) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "tls", ".pem"), content);
  }

  private static byte[] encodeFrame(TransportMessage message) {
    ByteBuf buffer = Unpooled.buffer();
    new FrameCodec()
        .encode(TransportMessage.PROTOCOL_ID, TransportMessage.CODEC, message)
        .writeTo(buffer);
    return ByteBufUtil.getBytes(buffer);
  }

  private String exchangeBytes(byte[] request) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      socket.getOutputStream().write(request);
      return readToEnd(socket);
    }
  }

  private static String readToEnd(Socket socket) throws IOException {
    socket.setSoTimeout(20_000);
    return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
  }
}
