package io.twoshape.rpc.security;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Digests and message authentication codes of tokens. */
public final class TokenDigests {
  private static final String DIGEST_ALGORITHM = "SHA-256";
  private static final String MAC_ALGORITHM = "HmacSHA256";

  private TokenDigests() {}

  /** Returns the SHA-256 digest in hexadecimal. It verifies a bearer token, but is not one. */
  public static String computeDigest(String token) {
    try {
      return HexFormat.of()
          .formatHex(
              MessageDigest.getInstance(DIGEST_ALGORITHM)
                  .digest(token.getBytes(StandardCharsets.UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(DIGEST_ALGORITHM + " is unavailable", e);
    }
  }

  public static byte[] computeMac(String key, byte[] message) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(key.getBytes(StandardCharsets.UTF_8), MAC_ALGORITHM));
      return mac.doFinal(message);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(MAC_ALGORITHM + " is unavailable", e);
    }
  }
}
