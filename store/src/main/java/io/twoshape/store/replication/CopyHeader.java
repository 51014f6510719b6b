package io.twoshape.store.replication;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;

/**
 * Announces a site copy to a standby replica.
 *
 * @param relayed false from the primary to the standby's leader; true from that leader to its
 *     followers
 * @param standbyPosition in a relayed copy, the position of the standby's leader
 */
public record CopyHeader(int shard, CopyStart start, boolean relayed, long standbyPosition) {
  public static final int TRANSFER_KIND = 1;
  public static final Codec<CopyHeader> CODEC = Codecs.derive(CopyHeader.class);
}
