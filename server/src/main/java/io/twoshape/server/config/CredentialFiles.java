package io.twoshape.server.config;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.runtime.Peer;
import io.twoshape.rpc.security.ClientCredentials;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.security.TlsIdentity;
import io.twoshape.rpc.security.TokenDigests;
import io.twoshape.server.ClusterException;
import io.twoshape.server.disk.FileTrees;
import io.twoshape.server.disk.UncheckedIo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The tokens and certificates of a cluster directory. */
public final class CredentialFiles {
  private static final String MONITOR_TOKEN_FILE = "monitor.token";
  private static final String OPERATOR_DIGEST_FILE = "operator.sha256";

  private final Path directory;

  CredentialFiles(Path directory) {
    this.directory = directory;
  }

  public String readToken(Peer.Role role) {
    Path file = getTokenFile(role);
    if (role == Peer.Role.OPERATOR && Files.notExists(file)) {
      throw new ClusterException(
          file
              + " is missing. Commands and control nodes need it: use the master directory, or a control host's bundle.");
    }
    return readTokenFile(file);
  }

  /** Returns the token that opens only the dashboard and the metrics. */
  public String readMonitorToken() {
    return readTokenFile(directory.resolve(MONITOR_TOKEN_FILE));
  }

  public ClientCredentials loadClientCredentials(Peer.Role role) {
    Path authority = getAuthorityCertificate();
    return new ClientCredentials(readToken(role), Files.exists(authority) ? authority : null);
  }

  public NodeCredentials loadNodeCredentials(ClusterConfig config, String host) {
    return new NodeCredentials(
        config.clusterId(),
        readToken(Peer.Role.NODE),
        readOperatorDigest(config, host),
        readToken(Peer.Role.APP),
        config.tls() ? getIdentity(host) : null);
  }

  /** Returns the key of the control log's messages, which a store host cannot derive. */
  public String deriveControlKey() {
    // HMAC replaces a long key with its digest, which for the token alone is on every host.
    return "control log " + readToken(Peer.Role.OPERATOR);
  }

  /** Issues a certificate to each of {@code hosts} that has none. */
  public void issueCertificates(Collection<String> hosts) {
    CertificateAuthority authority =
        CertificateAuthority.load(getAuthorityCertificate(), getAuthorityKey());
    FileTrees.createPrivateDirectory(directory.resolve("tls"));
    for (String host : hosts) {
      TlsIdentity identity = getIdentity(host);
      if (!Files.exists(identity.certificate())) {
        writeKeyPair(
            authority.issueCertificate(host), identity.certificate(), identity.privateKey());
      }
    }
  }

  /** Returns the files that the nodes of {@code host} need. */
  List<Path> listHostFiles(String host, boolean hasControlNode) {
    TlsIdentity identity = getIdentity(host);
    return Stream.concat(
            Arrays.stream(Peer.Role.values())
                .filter(role -> hasControlNode || role != Peer.Role.OPERATOR)
                .map(this::getTokenFile),
            Stream.of(
                directory.resolve(MONITOR_TOKEN_FILE),
                getAuthorityCertificate(),
                identity.certificate(),
                identity.privateKey()))
        .toList();
  }

  /** Gives the bundle of a host without a control node the operator token's digest instead. */
  void updateOperatorDigest(Path bundle, boolean hasControlNode) throws IOException {
    Path digestFile = bundle.resolve(OPERATOR_DIGEST_FILE);
    if (hasControlNode) {
      Files.deleteIfExists(digestFile);
    } else {
      writePrivateFile(digestFile, computeOperatorDigest());
      Files.deleteIfExists(new CredentialFiles(bundle).getTokenFile(Peer.Role.OPERATOR));
    }
  }

  void generateTokens() {
    writePrivateFile(directory.resolve(MONITOR_TOKEN_FILE), generateRandomHex(32));
    for (Peer.Role role : Peer.Role.values()) {
      writePrivateFile(getTokenFile(role), generateRandomHex(32));
    }
  }

  void generateAuthority(String clusterId) {
    writeKeyPair(
        CertificateAuthority.generateRoot(clusterId), getAuthorityCertificate(), getAuthorityKey());
  }

  static String generateRandomHex(int byteCount) {
    byte[] bytes = new byte[byteCount];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /** A bundle that is copied over an older one can leave the other kind of file, outdated. */
  private String readOperatorDigest(ClusterConfig config, String host) {
    Path digestFile = directory.resolve(OPERATOR_DIGEST_FILE);
    boolean usesToken =
        Files.exists(getTokenFile(Peer.Role.OPERATOR))
            && config.selectNodes(NodeInfo.Role.CONTROL).stream()
                .anyMatch(node -> node.host().equals(host));
    return usesToken || Files.notExists(digestFile)
        ? computeOperatorDigest()
        : readTokenFile(digestFile);
  }

  private String computeOperatorDigest() {
    return TokenDigests.computeDigest(readToken(Peer.Role.OPERATOR));
  }

  private static String readTokenFile(Path file) {
    return UncheckedIo.call(() -> Files.readString(file)).strip();
  }

  private Path getTokenFile(Peer.Role role) {
    return directory.resolve(role.name().toLowerCase(Locale.ROOT) + ".token");
  }

  private Path getAuthorityCertificate() {
    return directory.resolve("ca.pem");
  }

  private Path getAuthorityKey() {
    return directory.resolve("ca.key");
  }

  private TlsIdentity getIdentity(String host) {
    return new TlsIdentity(
        getAuthorityCertificate(),
        directory.resolve("tls", host + ".pem"),
        directory.resolve("tls", host + ".key"));
  }

  private static void writeKeyPair(
      CertificateAuthority.PemPair pair, Path certificateFile, Path keyFile) {
    writePrivateFile(keyFile, pair.privateKey());
    writePrivateFile(certificateFile, pair.certificate());
  }

  private static void writePrivateFile(Path file, String content) {
    UncheckedIo.run(() -> Files.deleteIfExists(file));
    UncheckedIo.run(
        () ->
            Files.writeString(
                Files.createFile(
                    file,
                    PosixFilePermissions.asFileAttribute(
                        PosixFilePermissions.fromString("rw-------"))),
                content,
                StandardOpenOption.SYNC));
  }
}
