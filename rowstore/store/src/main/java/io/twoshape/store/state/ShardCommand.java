package io.twoshape.store.state;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Tag;
import java.util.List;

/**
 * An entry of a shard's Raft log. Only {@link Changes} takes positions; the others are local to one
 * site.
 */
public sealed interface ShardCommand {
  Codec<ShardCommand> CODEC =
      Codec.addEscapedVersion(Codecs.derive(ShardCommand.class), ShardImage.FORMAT_VERSION);

  /**
   * Consecutive encoded {@link ShardChange}s.
   *
   * @param trimThrough the position up to which the replication stream no longer needs changes
   */
  @Tag(1)
  record Changes(long firstPosition, long trimThrough, List<ByteSlice> changes)
      implements ShardCommand {}

  /** Follows a seal, once the control log has decided that the primary moves. */
  @Tag(2)
  record HandOver() implements ShardCommand {}

  /** Replaces a standby's rows with the copy staged at the image's position. */
  @Tag(3)
  record InstallCopy(ShardImage image) implements ShardCommand {}
}
