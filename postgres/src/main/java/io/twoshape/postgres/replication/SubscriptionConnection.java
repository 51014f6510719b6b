package io.twoshape.postgres.replication;

import io.twoshape.postgres.sql.SecretStatement;
import io.twoshape.postgres.sql.Sql;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/**
 * Keeps one subscription's connection string current, because the URL or the password may change.
 *
 * <p>Each ALTER SUBSCRIPTION costs every standby database of its server an audit of the stream, and
 * each cutover starts a new term. Only a superuser can read the stored string. So the control row
 * has its digest, and a new term leaves a running subscription with an equal digest alone.
 */
final class SubscriptionConnection {
  /** The string contains the password, so its digest is as slow to guess as a SCRAM secret. */
  private static final int ITERATION_COUNT = 4096;

  private static final int DIGEST_BITS = 256;

  private static final String IS_RUNNING_WITH_DIGEST =
      """
      SELECT EXISTS (SELECT FROM twoshape.control, pg_stat_subscription
                     WHERE connection_digest = ? AND pid = twoshape.find_apply_worker() AND received_lsn IS NOT NULL)
      """;

  private static final String WRITE_DIGEST = "UPDATE twoshape.control SET connection_digest = ?; ";

  private final String connection;
  private final String copyId;
  private final String digest;
  private boolean isWritten;

  /** {@code copyId} salts the digest. */
  SubscriptionConnection(String connection, String copyId) {
    this.connection = connection;
    this.copyId = copyId;
    digest = computeDigest(connection, copyId);
  }

  boolean isFor(String otherConnection, String otherCopyId) {
    return connection.equals(otherConnection) && copyId.equals(otherCopyId);
  }

  /** Records that {@code subscriber} has just created its subscription with this string. */
  void recordCreation(StreamEndpoint subscriber) {
    subscriber.session().execute(WRITE_DIGEST + subscriber.fence(), digest);
    isWritten = true;
  }

  void updateSubscription(StreamEndpoint subscriber, StreamEndpoint publisher) {
    if (isWritten || subscriber.session().queryBoolean(IS_RUNNING_WITH_DIGEST, digest)) {
      return;
    }
    // The password file may have changed since this login, and a wrong password would stop the
    // stream.
    publisher.session().close();
    publisher.session().execute("SELECT");
    String alteration =
        SecretStatement.stageStatement(
            subscriber.session(),
            "ALTER SUBSCRIPTION twoshape CONNECTION " + Sql.quoteText(connection));
    subscriber.session().execute(WRITE_DIGEST + subscriber.fence() + alteration, digest);
    isWritten = true;
  }

  private static String computeDigest(String connection, String salt) {
    byte[] saltBytes = salt.getBytes(StandardCharsets.UTF_8);
    PBEKeySpec input =
        new PBEKeySpec(connection.toCharArray(), saltBytes, ITERATION_COUNT, DIGEST_BITS);
    try {
      return HexFormat.of()
          .formatHex(
              SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                  .generateSecret(input)
                  .getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
