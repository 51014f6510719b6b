package io.twoshape.postgres.catalog;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.sql.SqlSession;
import java.util.Base64;

/**
 * The last epoch that a database has installed as the primary, for a recovery of the control log
 * and for a promotion.
 */
public final class EpochRecord {
  private static final int FORMAT_VERSION = 5;
  private static final Codec<Epoch> CODEC =
      Codec.addEscapedVersion(Codecs.derive(Epoch.class), FORMAT_VERSION);

  private EpochRecord() {}

  public static String formatUpdate(Epoch epoch) {
    // The stream takes the row of twoshape.epochs to the standby, which a promotion may open.
    return """
        UPDATE twoshape.control SET epoch_record = '%s';
        UPDATE twoshape.epochs SET record = epoch_record FROM twoshape.control WHERE number = %s AND record IS NULL
        """
        .formatted(encodeEpoch(epoch), epoch.number());
  }

  public static String encodeEpoch(Epoch epoch) {
    return Base64.getEncoder().encodeToString(CODEC.encode(epoch));
  }

  public static Epoch decodeEpoch(String text) {
    return CODEC.decode(Base64.getDecoder().decode(text));
  }

  /** Returns {@link Epoch#INITIAL} if the database has stored none, as in format 1. */
  public static Epoch readEpoch(SqlSession session) {
    return session
        .queryTexts(
            "SELECT value FROM twoshape.control, jsonb_each_text(to_jsonb(control)) WHERE key = 'epoch_record' AND value IS NOT NULL")
        .stream()
        .findFirst()
        .map(EpochRecord::decodeEpoch)
        .orElse(Epoch.INITIAL);
  }
}
