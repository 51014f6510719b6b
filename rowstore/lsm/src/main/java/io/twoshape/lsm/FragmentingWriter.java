package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a run, and starts a new fragment whenever one is full. */
final class FragmentingWriter implements SectionAppender {
  private final StoreFiles files;
  private final CompactionPolicy policy;
  private final List<Fragment> fragments;
  private final List<RunFile> retainedFiles = new ArrayList<>();
  private final boolean bulkLoad;
  private long storeBytes;
  private long remainingBytes;
  private @Nullable SectionAppender writer;

  /**
   * Continues after {@code fragments}, in a store of {@code storeBytes}. With {@code bulkLoad}, it
   * overwrites spare files.
   */
  FragmentingWriter(
      StoreFiles files,
      CompactionPolicy policy,
      List<Fragment> fragments,
      long storeBytes,
      boolean bulkLoad) {
    this.bulkLoad = bulkLoad;
    this.files = files;
    this.policy = policy;
    this.fragments = new ArrayList<>(fragments);
    this.storeBytes = storeBytes;
  }

  @Override
  public void addEntry(ByteSlice key, @Nullable ByteSlice value) {
    if (writer == null) {
      writer = beginFragment(key);
    }
    writer.addEntry(key, value);
    countBytes(EntryFormat.computeEntryBytes(key, value));
  }

  @Override
  public void appendGroup(SectionGroup group) {
    if (writer == null) {
      writer = beginFragment(ByteSlice.of(group.main().readFirstKey()));
    }
    writer.appendGroup(group);
    countBytes(group.computeUncompressedBytes());
  }

  @Override
  public List<Fragment> finishFragments() {
    finishFragment();
    return fragments;
  }

  @Override
  public void close() {
    if (writer != null) {
      writer.close();
    }
    retainedFiles.forEach(file -> file.references.release());
  }

  private void countBytes(int byteCount) {
    remainingBytes -= byteCount;
    if (remainingBytes <= 0) {
      finishFragment();
    }
  }

  private SectionAppender beginFragment(ByteSlice firstKey) {
    storeBytes = Math.max(storeBytes, Fragment.sumDataBytes(fragments));
    remainingBytes = policy.computeFragmentBytesMax(storeBytes);
    if (fragments.isEmpty()) {
      return files.beginFragment(bulkLoad);
    }
    Fragment last = fragments.getLast();
    if (firstKey.compareUnsigned(last.getLastKey()) <= 0) {
      throw RunFileWriter.createOrderError(last.getFile());
    }
    // The limit grows with the store, so a fragment that was full may be just below it.
    if (last.getDataBytes() >= remainingBytes - remainingBytes / 8
        || last.getLowerBound() != null) {
      return files.beginFragment(bulkLoad);
    }
    remainingBytes -= last.getDataBytes();
    return files.continueFragment(fragments.removeLast(), bulkLoad);
  }

  private void finishFragment() {
    if (writer != null) {
      Fragment finished = writer.finishFragments().getFirst();
      for (RunFile file : finished.streamFiles().toList()) {
        file.references.retain();
        retainedFiles.add(file);
      }
      fragments.add(finished);
      writer.close();
      writer = null;
    }
  }
}
