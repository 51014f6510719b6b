package io.twoshape.store.lsm;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Since;
import io.twoshape.plan.record.RecordSplitter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of a store. It is replaced atomically, after the bytes that it names are
 * synced.
 *
 * @param hashSeed random, so that no client can choose keys that collide
 * @param splitter null unless new runs get companions
 * @param runs newest first
 * @param checkpointIds the last checkpoints that these runs continue, oldest first
 */
record RunList(
    long hashSeed,
    @Nullable RecordSplitter splitter,
    List<StoredRun> runs,
    @Since(3) List<Long> checkpointIds) {
  static final int OLDEST_VERSION = 2;
  static final int FORMAT_VERSION = 3;
  static final Codec<RunList> CODEC = Codecs.derive(RunList.class);

  /** See {@link Run.Companion} for {@code hasWholeValue}. */
  record StoredRun(StoredFile main, @Nullable StoredFile companion, boolean hasWholeValue) {
    static StoredRun of(Run run) {
      Run.Companion companion = run.getCompanion();
      return new StoredRun(
          StoredFile.of(run),
          companion == null ? null : StoredFile.of(companion.run()),
          run.hasWholeValueInCompanion());
    }
  }

  /** The sections of one file, in key order. */
  record StoredFile(long number, List<Section.Extent> sections) {
    static StoredFile of(Run run) {
      return new StoredFile(run.getFile().getNumber(), run.listExtents());
    }
  }
}
