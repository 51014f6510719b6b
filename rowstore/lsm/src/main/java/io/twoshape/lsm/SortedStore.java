package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.plan.record.RecordSplitter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe map ordered by unsigned key bytes. A crash may lose any write made after the last
 * {@link #flush}.
 */
public interface SortedStore extends AutoCloseable {
  /** The checkpoint id of a new store, and of one that release 0.1.0 wrote. */
  long NO_CHECKPOINT = 0;

  /** Receives entries in key order. */
  interface Visitor {
    /** Returns whether the scan continues. Both slices are valid during this call only. */
    boolean visit(ByteSlice key, ByteSlice value);

    /**
     * Returns whether the scan stops after {@code key}, which may be a deleted one. It is asked at
     * each key once the scan has passed about 4 MiB of deleted and replaced entries.
     */
    default boolean tryStopAfter(ByteSlice key) {
      return false;
    }
  }

  /** The entries at one moment. Opening and closing it does not block. */
  interface Snapshot extends AutoCloseable {
    /**
     * Visits the entries after {@code afterKey}. Returns false if the visitor stopped it, true at
     * the end; a failed read throws.
     */
    boolean scan(byte[] afterKey, Visitor visitor);

    @Override
    void close();
  }

  /** Builds one sorted file. Closing it without a commit discards it. */
  interface BulkLoad extends AutoCloseable {
    /** Copies an entry whose key follows every key in the store and in this load. */
    void add(ByteSlice key, ByteSlice value);

    /**
     * Appends a batch without decoding it. Its key range must follow every key in the store and in
     * this load, and takes no write before the commit. Returns false, and adds nothing, if the
     * store has another splitter.
     */
    boolean tryAddSections(SectionBatch batch);

    void commit();

    @Override
    void close();
  }

  /**
   * The store's entries in key order. A chunk is a sequence of keys and values, each after its
   * length.
   */
  interface Export extends AutoCloseable {
    /** Returns a slice that is valid until the next call, or null after the last chunk. */
    @Nullable ByteSlice readChunk();

    /**
     * As {@link #readChunk}, but decodes only the newer entries. Returns null if the next keys, if
     * any, need that method: then its next chunk ends where this one can continue.
     */
    @Nullable SectionBatch readSections();

    @Override
    void close();
  }

  byte @Nullable [] get(byte[] key);

  /** As {@link #get}, but may leave out the value's column group part, which saves a read. */
  byte @Nullable [] getMainPart(byte[] key);

  /**
   * As {@link #get} or {@link #getMainPart}, but never waits for the disk.
   *
   * @throws NotCachedException if one of those must first load the entry into memory
   */
  byte @Nullable [] getCached(byte[] key, boolean mainPartOnly);

  /** Stores a copy of {@code value}, or deletes the entry if it is null. */
  void writeSlice(byte[] key, @Nullable ByteSlice value);

  /** As {@link #writeSlice}. */
  default void write(byte[] key, byte @Nullable [] value) {
    writeSlice(key, ByteSlice.ofNullable(value));
  }

  /** The arguments of one {@link #writeSlice}. */
  record Write(byte[] key, @Nullable ByteSlice value) {}

  /** As {@link #write} for each of {@code writes}, in order. */
  default void writeAll(List<Write> writes) {
    writes.forEach(next -> writeSlice(next.key, next.value));
  }

  /** Deletes every entry after {@code afterKey}. */
  void deleteAfter(byte[] afterKey);

  /**
   * Makes the store and its exports keep the column group parts of values in files of their own. It
   * does nothing if the store already has a value in a file.
   */
  void beginSplitting(RecordSplitter splitter);

  @Nullable RecordSplitter getSplitter();

  /**
   * Durably replaces each value written before this call with its main part, and ends splitting.
   * Returns false, and changes no value, if the store has no splitter or a main part may be empty.
   * No bulk load may be open.
   */
  boolean dropColumnGroups();

  Snapshot openSnapshot();

  BulkLoad beginBulkLoad();

  /** Exports the entries after {@code afterKey}, with at least the writes made before this call. */
  Export beginExport(byte[] afterKey);

  /** Returns the live entries of any store's batch as a chunk of an {@link Export}. */
  ByteSlice decodeSections(SectionBatch batch);

  void flush();

  /**
   * As {@link #flush}, and returns an id for the flushed state. The files also keep the previous
   * id, so the caller must have stored that one durably before this call.
   */
  long checkpoint();

  /**
   * Returns whether the files hold the state of that checkpoint, or continue it. Call it before the
   * first write.
   */
  boolean resumeFromCheckpoint(long checkpointId);

  long estimateEntryCount();

  long estimateBytes();

  @Override
  void close();
}
