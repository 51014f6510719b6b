package io.twoshape.postgres.catalog;

import io.twoshape.core.driver.ShardCopy.Preparation;
import java.sql.ResultSet;
import java.sql.SQLException;

/**
 * The columns of twoshape.control that promotion-state.sql adds.
 *
 * @param attemptId the last promotion that was prepared or cancelled, or 0
 * @param epoch that of this database's last promotion, or 0
 * @param peerEpoch the same for the other site, as far as this database knows
 * @param fenced whether this database lacks the promotion of {@code peerEpoch}
 */
public record PromotionState(
    int attemptId, Preparation preparation, long epoch, long peerEpoch, boolean fenced) {
  private static final int FORMAT_VERSION_MIN = 4;

  static PromotionState readColumns(ResultSet control) throws SQLException {
    return control.getInt("format_version") < FORMAT_VERSION_MIN
        ? new PromotionState(0, Preparation.NONE, 0, 0, false)
        : new PromotionState(
            control.getInt("promotion_id"),
            Preparation.valueOf(control.getString("preparation")),
            control.getLong("promotion_epoch"),
            control.getLong("peer_promotion_epoch"),
            control.getBoolean("is_fenced"));
  }

  public boolean isPrepared() {
    return preparation != Preparation.NONE;
  }
}
