package io.twoshape.lsm;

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
 * @param splitter null unless new runs get column groups
 * @param fragments those of the newest run first, and each run's in key order
 * @param checkpointIds the last checkpoints that these runs continue, oldest first
 */
record RunList(
    long hashSeed,
    @Nullable RecordSplitter splitter,
    List<StoredFragment> fragments,
    @Since(3) List<Long> checkpointIds) {
  static final int OLDEST_VERSION = 2;
  static final int FORMAT_VERSION = 3;
  static final Codec<RunList> CODEC = Codecs.derive(RunList.class);

  /**
   * See {@link Fragment} and {@link Fragment.Companion}.
   *
   * @param continuesRun whether it belongs to the same run as its predecessor
   */
  record StoredFragment(
      StoredFile main,
      @Nullable StoredFile columnGroup,
      boolean hasWholeValue,
      @Since(3) boolean continuesRun,
      @Since(3) byte @Nullable [] lowerBound) {
    static StoredFragment of(Fragment fragment, Run run) {
      Fragment.ColumnGroup columnGroup = fragment.getColumnGroup();
      return new StoredFragment(
          StoredFile.of(fragment),
          columnGroup == null ? null : StoredFile.of(columnGroup.fragment()),
          fragment.hasWholeValueInColumnGroup(),
          !fragment.equals(run.getFragments().getFirst()),
          fragment.getLowerBound());
    }
  }

  /** The sections of one file, in key order. */
  record StoredFile(long number, List<Section.Extent> sections) {
    static StoredFile of(Fragment fragment) {
      return new StoredFile(fragment.getFile().getNumber(), fragment.listExtents());
    }
  }
}
