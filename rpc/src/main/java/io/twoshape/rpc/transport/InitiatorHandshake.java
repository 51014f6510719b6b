package io.twoshape.rpc.transport;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.rpc.security.TokenDigests;
import io.twoshape.rpc.transport.TransportMessage.Claims;
import java.util.function.Consumer;

/** The connecting side of a handshake. */
final class InitiatorHandshake extends Handshake {
  private final String tokenDigest;
  private final NodeInfo target;
  private final Claims claims;

  InitiatorHandshake(LocalIdentity self, NodeInfo target, Protocol.TrafficClass trafficClass) {
    this.target = target;
    tokenDigest = TokenDigests.computeDigest(self.credentials().token());
    int targetNodeId = Seeds.isSeed(target) ? NodeInfo.NO_NODE : target.id();
    claims =
        new Claims(
            self.clusterId(),
            self.nodeId(),
            self.processId(),
            targetNodeId,
            self.name(),
            self.site(),
            trafficClass,
            createNonce());
  }

  @Override
  void start(Consumer<TransportMessage> output) {
    output.accept(
        new TransportMessage.Hello(claims, Transcript.ofHello(claims).computeProof(tokenDigest)));
  }

  @Override
  Remote onMessage(TransportMessage message, Consumer<TransportMessage> output) {
    if (!(message instanceof TransportMessage.Welcome welcome)
        || !new Transcript(Step.WELCOME, claims, welcome.processId(), welcome.nonce())
            .isProofValid(tokenDigest, welcome.proof())) {
      throw new RefusalException(
          ErrorCode.UNAUTHENTICATED, "the listener is not a node of this cluster");
    }
    output.accept(
        new TransportMessage.Confirm(
            new Transcript(Step.CONFIRM, claims, welcome.processId(), welcome.nonce())
                .computeProof(tokenDigest)));
    return new Remote(
        Peer.createNode(target.id()),
        target.site(),
        claims.trafficClass(),
        welcome.processId(),
        false);
  }
}
