package io.twoshape.rpc.security;

import io.twoshape.core.runtime.Peer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node needs to authenticate itself and its peers.
 *
 * @param operatorTokenDigest see {@link TokenDigests#computeDigest}; a store host lacks the token
 * @param tls null for plaintext, which is allowed on loopback only
 */
public record NodeCredentials(
    String clusterId,
    String nodeToken,
    String operatorTokenDigest,
    String appToken,
    @Nullable TlsIdentity tls) {
  public NodeCredentials {
    if (Stream.concat(
                Stream.of(nodeToken, appToken, "")
                    .map(String::strip)
                    .map(TokenDigests::computeDigest),
                Stream.of(operatorTokenDigest))
            .distinct()
            .count()
        != 4) {
      throw new IllegalArgumentException(
          "the node, operator and app tokens must be distinct and not blank");
    }
  }

  public String getTokenDigest(Peer.Role role) {
    return role == Peer.Role.OPERATOR
        ? operatorTokenDigest
        : TokenDigests.computeDigest(getToken(role));
  }

  /** Returns the role that {@code token} grants, or null. Comparisons take constant time. */
  public Peer.@Nullable Role findRole(String token) {
    if (isEqual(token, appToken)) {
      return Peer.Role.APP;
    }
    if (isEqual(token, nodeToken)) {
      return Peer.Role.NODE;
    }
    return isEqual(TokenDigests.computeDigest(token), operatorTokenDigest)
        ? Peer.Role.OPERATOR
        : null;
  }

  /** Returns the credentials with which this node connects to others as {@code role}. */
  public ClientCredentials toClientCredentials(Peer.Role role) {
    return new ClientCredentials(getToken(role), tls == null ? null : tls.caCertificate());
  }

  private String getToken(Peer.Role role) {
    return switch (role) {
      case APP -> appToken;
      case NODE -> nodeToken;
      case OPERATOR -> throw new IllegalArgumentException("a node has no token of role " + role);
    };
  }

  private static boolean isEqual(String left, String right) {
    return MessageDigest.isEqual(
        left.getBytes(StandardCharsets.UTF_8), right.getBytes(StandardCharsets.UTF_8));
  }

  /** Omits the tokens. */
  @Override
  public String toString() {
    return "NodeCredentials[clusterId=" + clusterId + ", tls=" + tls + "]";
  }
}
