package io.twoshape.rpc.transport;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.rpc.security.TokenDigests;
import io.twoshape.rpc.transport.TransportMessage.Claims;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One side of a mutual challenge and response on a token's digest. That is never sent, so a process
 * that takes over a stopped node's port learns nothing.
 */
abstract class Handshake {
  private static final Codec<Transcript> TRANSCRIPT_CODEC = Codecs.derive(Transcript.class);
  static final SecureRandom RANDOM = new SecureRandom();

  /** Keeps the proof of one message from being valid in another. */
  enum Step {
    HELLO,
    WELCOME,
    CONFIRM
  }

  /** The input of a proof. */
  record Transcript(Step step, Claims claims, long acceptorProcessId, byte[] acceptorNonce) {
    static Transcript ofHello(Claims claims) {
      return new Transcript(Step.HELLO, claims, 0, new byte[0]);
    }

    byte[] computeProof(String tokenDigest) {
      return TokenDigests.computeMac(tokenDigest, TRANSCRIPT_CODEC.encode(this));
    }

    boolean isProofValid(String tokenDigest, byte[] proof) {
      return MessageDigest.isEqual(computeProof(tokenDigest), proof);
    }
  }

  /** Sends the first message, if this side has one. */
  void start(Consumer<TransportMessage> output) {}

  /**
   * Returns the other end once it is authenticated, and null before.
   *
   * @throws RefusalException if authentication fails
   */
  abstract @Nullable Remote onMessage(TransportMessage message, Consumer<TransportMessage> output);

  static byte[] createNonce() {
    byte[] nonce = new byte[16];
    RANDOM.nextBytes(nonce);
    return nonce;
  }
}
