package io.twoshape.rpc.transport;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.Peer;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.transport.TransportMessage.Claims;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The listening side of a handshake. */
final class AcceptorHandshake extends Handshake {
  private record Candidate(Claims claims, Peer.Role role) {}

  private final NodeCredentials credentials;
  private final LocalIdentity self;
  private final int clientId;
  private final byte[] nonce = createNonce();
  private @Nullable Candidate candidate;

  /** Creates a handshake that assigns {@code clientId} to an initiator that is not a node. */
  AcceptorHandshake(NodeCredentials credentials, LocalIdentity self, int clientId) {
    this.credentials = credentials;
    this.self = self;
    this.clientId = clientId;
  }

  @Override
  @Nullable Remote onMessage(TransportMessage message, Consumer<TransportMessage> output) {
    if (candidate == null && message instanceof TransportMessage.Hello hello) {
      Claims claims = hello.claims();
      checkTarget(claims);
      Peer.Role role = findRole(hello);
      checkIdentity(claims, role);
      candidate = new Candidate(claims, role);
      output.accept(
          new TransportMessage.Welcome(
              self.processId(),
              nonce,
              new Transcript(Step.WELCOME, claims, self.processId(), nonce)
                  .computeProof(credentials.getTokenDigest(role))));
      return null;
    }
    if (candidate != null
        && message instanceof TransportMessage.Confirm confirm
        && new Transcript(Step.CONFIRM, candidate.claims, self.processId(), nonce)
            .isProofValid(credentials.getTokenDigest(candidate.role), confirm.proof())) {
      return createRemote(candidate.claims, candidate.role);
    }
    throw new RefusalException(ErrorCode.UNAUTHENTICATED, "invalid handshake message");
  }

  private void checkTarget(Claims claims) {
    if (claims.nodeId() != NodeInfo.NO_NODE
        && !claims.clusterId().equals(credentials.clusterId())) {
      throw new RefusalException(
          ErrorCode.UNAUTHENTICATED, "the nodes belong to different clusters");
    }
    if (claims.targetNodeId() != NodeInfo.NO_NODE && claims.targetNodeId() != self.nodeId()) {
      throw new RefusalException(
          ErrorCode.UNAVAILABLE,
          "the address belongs to node " + self.nodeId() + ", not node " + claims.targetNodeId());
    }
  }

  private Peer.Role findRole(TransportMessage.Hello hello) {
    for (Peer.Role role : Peer.Role.values()) {
      if (Transcript.ofHello(hello.claims())
          .isProofValid(credentials.getTokenDigest(role), hello.proof())) {
        return role;
      }
    }
    throw new RefusalException(
        ErrorCode.UNAUTHENTICATED, "the token is not valid for this cluster");
  }

  private static void checkIdentity(Claims claims, Peer.Role role) {
    if (claims.nodeId() != NodeInfo.NO_NODE && role != Peer.Role.NODE) {
      throw new RefusalException(ErrorCode.FORBIDDEN, "role " + role + " cannot connect as a node");
    }
    if (!ClientNames.isValid(claims.name())) {
      throw new RefusalException(ErrorCode.BAD_REQUEST, ClientNames.RULE);
    }
  }

  private Remote createRemote(Claims claims, Peer.Role role) {
    Peer peer = new Peer(claims.nodeId() > 0 ? claims.nodeId() : clientId, role, claims.name());
    // An operator has no site, so that no traffic shaper disconnects it.
    return new Remote(
        peer,
        role == Peer.Role.OPERATOR ? null : claims.site(),
        claims.trafficClass(),
        claims.processId(),
        true);
  }
}
