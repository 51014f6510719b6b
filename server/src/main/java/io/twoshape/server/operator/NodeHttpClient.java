package io.twoshape.server.operator;

import io.twoshape.core.runtime.Peer;
import io.twoshape.rpc.security.ClientCredentials;
import io.twoshape.server.ClusterException;
import io.twoshape.server.Json;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Sends JSON requests to nodes, by default with the operator token. It is thread-safe. */
public final class NodeHttpClient {
  // A frozen node accepts connections and never answers.
  private static final int TIMEOUT_MILLIS = 3000;

  private final String token;
  private final @Nullable SSLSocketFactory tlsSockets;

  public NodeHttpClient(ClusterDirectory directory) {
    this(directory, Peer.Role.OPERATOR);
  }

  public NodeHttpClient(ClusterDirectory directory, Peer.Role role) {
    ClientCredentials credentials = directory.getCredentials().loadClientCredentials(role);
    token = credentials.token();
    tlsSockets =
        credentials.caCertificate() == null ? null : createTlsSockets(credentials.caCertificate());
  }

  /**
   * Sends one request.
   *
   * @throws IOException if a retry, or another node, may succeed
   * @throws ClusterException if the node refuses the request or the token
   */
  public <T> T sendRequest(
      NodeEntry node, String method, String path, @Nullable Object body, Class<T> replyType)
      throws IOException {
    return sendRequest(node, method, path, body, replyType, TIMEOUT_MILLIS);
  }

  <T> T sendRequest(
      NodeEntry node,
      String method,
      String path,
      @Nullable Object body,
      Class<T> replyType,
      int readTimeoutMillis)
      throws IOException {
    return Json.MAPPER.readValue(openReply(node, method, path, body, readTimeoutMillis), replyType);
  }

  /** As {@link #sendRequest}, for a GET request whose reply is not JSON. */
  public String fetchText(NodeEntry node, String path) throws IOException {
    try (InputStream reply = openReply(node, "GET", path, null, TIMEOUT_MILLIS)) {
      return new String(reply.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private InputStream openReply(
      NodeEntry node, String method, String path, @Nullable Object body, int readTimeoutMillis)
      throws IOException {
    // HttpURLConnection starts faster than java.net.http, which initializes TLS eagerly.
    HttpURLConnection connection =
        (HttpURLConnection)
            URI.create(node.httpUrl() + path).toURL().openConnection(Proxy.NO_PROXY);
    if (tlsSockets != null && connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(tlsSockets);
    }
    connection.setRequestMethod(method);
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(readTimeoutMillis);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    if (body != null) {
      connection.setDoOutput(true);
      Json.MAPPER.writeValue(connection.getOutputStream(), body);
    }
    int status = connection.getResponseCode();
    if (status == HttpURLConnection.HTTP_OK) {
      return connection.getInputStream();
    }
    InputStream error = status >= 400 ? connection.getErrorStream() : connection.getInputStream();
    String problem =
        "node %d answered %d: %s"
            .formatted(
                node.id(),
                status,
                error == null ? "" : Json.MAPPER.readTree(error).path("message").asText());
    if (status / 100 == 4) {
      throw new ClusterException(problem);
    }
    throw new IOException(problem);
  }

  private static SSLSocketFactory createTlsSockets(Path authorityFile) {
    try (InputStream certificate = Files.newInputStream(authorityFile)) {
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      authorities.setCertificateEntry(
          "cluster", CertificateFactory.getInstance("X.509").generateCertificate(certificate));
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(authorities);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (IOException | GeneralSecurityException e) {
      throw new ClusterException("cannot load " + authorityFile + ": " + e.getMessage(), e);
    }
  }
}
