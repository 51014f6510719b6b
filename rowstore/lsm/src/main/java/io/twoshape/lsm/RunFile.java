package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.row.Bytes;
import io.twoshape.core.runtime.CorruptFileException;
import io.twoshape.core.runtime.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The append-only file of a {@link Fragment}. One thread appends at a time, and any number read. It
 * is deleted when its last reference is released.
 */
final class RunFile {
  /** Whether a file holds a run or its column group. */
  enum Kind {
    MAIN(".run"),
    COLUMN_GROUP(".companion.run");

    final String suffix;

    Kind(String suffix) {
      this.suffix = suffix;
    }
  }

  /** An open file, which is closed once it has been evicted and no call uses it. */
  record Descriptor(Disk.File file, ReferenceCount references) {}

  /** Bounds the data that an fsync of the Raft log can find queued before it. */
  private static final long UNSYNCED_BYTES_MAX = 1 << 20;

  final ReferenceCount references;

  private final StoreDirectory directory;
  private final String storeName;
  private final Kind kind;
  private final long number;
  private final String name;
  private final FifoCache.Slot<Descriptor> descriptor = new FifoCache.Slot<>();
  private final MappedReader mapped;
  private final List<Section> sections = new ArrayList<>();
  private final Map<Bytes, SymbolTable> symbolTables = new ConcurrentHashMap<>();
  private final Object appendLock = new Object();
  private volatile long endPosition;
  private volatile long syncedPosition;

  /** Refers to a file whose first {@code endPosition} bytes are durable. */
  RunFile(StoreDirectory directory, String storeName, Kind kind, long number, long endPosition) {
    this.directory = directory;
    this.storeName = storeName;
    this.kind = kind;
    this.number = number;
    this.endPosition = endPosition;
    syncedPosition = endPosition;
    name = storeName + "." + number + kind.suffix;
    mapped = new MappedReader(directory, name);
    references = new ReferenceCount(() -> directory.deletions.submit(this::delete));
  }

  Kind getKind() {
    return kind;
  }

  long getNumber() {
    return number;
  }

  String getName() {
    return name;
  }

  long getEndPosition() {
    return endPosition;
  }

  FifoCache<int[]> getIndexCache() {
    return directory.indexes;
  }

  synchronized Section addSection(Section.Extent extent) {
    sections.add(new Section(this, extent));
    return sections.getLast();
  }

  /** Sections share equal tables, which keeps them in the CPU's cache. */
  SymbolTable internSymbolTable(ByteSlice serialized) {
    return symbolTables.computeIfAbsent(
        Bytes.copyOf(serialized.toByteArray()), _ -> new SymbolTable(serialized));
  }

  long createSalt() {
    return directory.createId();
  }

  void readRange(long position, byte[] target, int length, Lookup lookup) {
    if (lookup.cachedOnly && mapped.tryReadCached(position, target, length)) {
      return;
    }
    if (descriptor.getCachedValue() == null) {
      lookup.requireBlocking();
    }
    readFully(position, target, length);
    if (!lookup.cachedOnly && position + length > mapped.getMappedBytes()) {
      mapped.mapFile(endPosition);
    }
  }

  void readFully(long position, byte[] target, int length) {
    Descriptor open = retainDescriptor();
    try {
      int readCount = open.file.readUntilError(position, target, length);
      if (readCount < length) {
        throw reportCorruption("unreadable or missing bytes", position + readCount);
      }
    } finally {
      open.references.release();
    }
  }

  void append(byte[] source, int length) {
    synchronized (appendLock) {
      long position = endPosition;
      useFile(file -> file.write(position, source, 0, length));
      endPosition = position + length;
    }
    if (endPosition - syncedPosition >= UNSYNCED_BYTES_MAX) {
      sync();
    }
  }

  /** Makes the completed appends durable, and removes what a recycled file holds after them. */
  void trimAndSync() {
    if (directory.runFiles.isRecycled(name)) {
      synchronized (appendLock) {
        useFile(file -> directory.runFiles.truncateInSteps(file, endPosition));
      }
      sync();
      directory.runFiles.clearOrigin(name);
    } else if (syncedPosition < endPosition) {
      sync();
    }
  }

  /** Frees the mapping, the descriptor and the cached indexes. */
  synchronized void unload() {
    mapped.unmapFile();
    directory.descriptors.evict(descriptor);
    sections.forEach(directory.indexes::evict);
  }

  private void sync() {
    directory.runSync(
        () -> {
          long position = endPosition;
          useFile(Disk.File::sync);
          syncedPosition = position;
        });
  }

  private void delete() {
    unload();
    directory.runFiles.deleteFile(name);
  }

  private void useFile(Consumer<Disk.File> operation) {
    Descriptor open = retainDescriptor();
    try {
      operation.accept(open.file);
    } finally {
      open.references.release();
    }
  }

  private Descriptor retainDescriptor() {
    Descriptor cached = descriptor.getCachedValue();
    if (cached != null && cached.references.tryRetain()) {
      return cached;
    }
    Disk.File file = directory.disk.open(name);
    Descriptor opened = new Descriptor(file, new ReferenceCount(file::close));
    opened.references.retain();
    directory.descriptors.put(descriptor, opened, 1);
    return opened;
  }

  void requireChecksumMatch(boolean matches, long position) {
    if (!matches) {
      throw reportCorruption("checksum mismatch", position);
    }
  }

  CorruptFileException reportCorruption(String problem, long position) {
    directory.markCorrupt(storeName);
    return new CorruptFileException(problem + " in " + name + " at position " + position);
  }
}
