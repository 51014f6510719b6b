package io.twoshape.store.lsm;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import java.util.List;

/**
 * The durable state of a store. It is replaced atomically, after the bytes that it names are
 * synced.
 *
 * @param hashSeed random, so that no client can choose keys that collide
 * @param runs newest first
 */
record RunList(long hashSeed, List<StoredRun> runs) {
  static final int FORMAT_VERSION = 1;
  static final Codec<RunList> CODEC = Codecs.derive(RunList.class);

  /** The sections of one run, in key order. */
  record StoredRun(long fileNumber, List<Section.Extent> sections) {}
}
