package io.twoshape.raft.consensus;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.raft.log.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * Accepts a {@link SnapshotHeader}.
 *
 * @param base the entry after which the follower will need the log
 * @param cursor how far it has stored the snapshot at {@code base}, or null if that is the offered
 *     one
 */
public record SnapshotReply(LogPosition base, byte @Nullable [] cursor) {
  public static final Codec<SnapshotReply> CODEC = Codecs.derive(SnapshotReply.class);
}
