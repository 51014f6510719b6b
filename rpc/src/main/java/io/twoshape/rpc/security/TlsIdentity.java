package io.twoshape.rpc.security;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;

/**
 * A node's PEM files.
 *
 * @param certificate signed by {@code caCertificate}, with the node's host as a subject alternative
 *     name
 * @param privateKey unencrypted PKCS#8
 */
public record TlsIdentity(Path caCertificate, Path certificate, Path privateKey) {
  static final String TLS_PROTOCOL = "TLSv1.3";

  /**
   * Builds the context of a listener. Netty uses BoringSSL if netty-tcnative is on the class path.
   */
  public SslContext createServerContext() {
    try {
      X509Certificate[] chain = readCertificates(certificate);
      return SslContextBuilder.forServer(
              readPrivateKey(chain[0].getPublicKey().getAlgorithm()), chain)
          .protocols(TLS_PROTOCOL)
          .build();
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      throw new IllegalArgumentException(
          "cannot load certificate " + certificate + " with key " + privateKey, e);
    }
  }

  /** Returns when the certificate or its authority expires. */
  public long readExpiryMillis() {
    try {
      return Math.min(
          readCertificates(certificate)[0].getNotAfter().toInstant().toEpochMilli(),
          readCertificates(caCertificate)[0].getNotAfter().toInstant().toEpochMilli());
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "cannot load certificate " + certificate + " or " + caCertificate, e);
    }
  }

  private static X509Certificate[] readCertificates(Path file)
      throws IOException, GeneralSecurityException {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509")
          .generateCertificates(input)
          .toArray(X509Certificate[]::new);
    }
  }

  /** Netty's own reader would load Bouncy Castle, which adds a second to a node's start. */
  private PrivateKey readPrivateKey(String algorithm) throws IOException, GeneralSecurityException {
    byte[] encoded =
        Base64.getMimeDecoder()
            .decode(
                Files.readString(privateKey)
                    .replaceAll(
                        "(?s).*-----BEGIN PRIVATE KEY-----|-----END PRIVATE KEY-----.*", ""));
    return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encoded));
  }
}
