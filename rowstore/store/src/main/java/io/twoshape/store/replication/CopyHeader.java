package io.twoshape.store.replication;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.store.state.ShardImage;
import io.twoshape.store.state.Timelines;
import io.twoshape.store.storage.CopyCursor;
import org.jspecify.annotations.Nullable;

/**
 * Offers a site copy to a standby replica, which answers with a {@link Reply}.
 *
 * @param image the sender's state
 * @param basePositionMin the earliest interrupted copy that the sender can complete instead
 * @param trackingWrites whether the chunks may move the base, for which the import must be empty
 * @param relay null from the primary to the standby's leader
 */
public record CopyHeader(
    int shard,
    ShardImage image,
    long basePositionMin,
    boolean trackingWrites,
    @Nullable Relay relay) {
  /**
   * Describes a transfer from the standby's leader, at {@code leaderPosition}, to a follower.
   *
   * @param start the rows before it are not sent
   * @param primaryTimelines those of the primary's last offer; null if the leader has had none
   */
  public record Relay(
      long leaderPosition, CopyCursor start, @Nullable Timelines primaryTimelines) {}

  /**
   * The receiver needs the rows after {@code cursor}, and then the changes after {@code
   * basePosition}.
   */
  record Reply(long basePosition, byte[] cursor) {
    static final Codec<Reply> CODEC = Codecs.derive(Reply.class);
  }

  public static final int TRANSFER_KIND = 1;
  public static final Codec<CopyHeader> CODEC = Codecs.derive(CopyHeader.class);
}
