package io.twoshape.simruntime;

import io.twoshape.core.runtime.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** An in-memory directory. A crash keeps unsynced data; {@link #losePower} may not. */
public final class SimDisk implements Disk {
  private final SplittableRandom random;
  private final Map<String, FileContent> files = new TreeMap<>();
  private final Map<String, FileContent> durableFiles = new TreeMap<>();
  private final List<DirectoryChange> unsyncedDirectoryChanges = new ArrayList<>();
  private final Disk root = getDirectory("");
  private int operationsUntilFailure = -1;
  private boolean nextSyncFails;
  private boolean failedSyncKeepsCache;
  private boolean full;
  private long capacityBytes = Space.UNLIMITED.totalBytes();

  private record DirectoryChange(String directoryName, Consumer<Map<String, FileContent>> action) {}

  SimDisk(SplittableRandom random) {
    this.random = random;
  }

  /**
   * Returns a view of the same files, whose {@link Disk#syncDirectory} covers only the changes made
   * through views named {@code directoryName}.
   */
  public Disk getDirectory(String directoryName) {
    return new Directory(directoryName);
  }

  /**
   * Keeps a random subset of unsynced directory changes, and keeps, drops or tears each unsynced
   * write.
   */
  public void losePower() {
    unsyncedDirectoryChanges.removeIf(change -> random.nextBoolean());
    applyDirectoryChanges(change -> true);
    files.clear();
    files.putAll(durableFiles);
    files.values().forEach(content -> content.losePower(random));
    cancelFailures();
  }

  /** Returns a durable copy of the current files, on which a node can restart later. */
  public SimDisk copy() {
    SimDisk copy = new SimDisk(random.split());
    files.keySet().forEach(name -> copy.restoreFile(name, this));
    return copy;
  }

  /** Durably makes the file {@code name} as it is on {@code backup}, where it may be missing. */
  public void restoreFile(String name, SimDisk backup) {
    FileContent source = backup.files.get(name);
    FileContent restored =
        source == null ? null : new FileContent(source.read(0, source.getSize()));
    files.compute(name, (key, previous) -> restored);
    durableFiles.compute(name, (key, previous) -> restored);
  }

  /** Fails each read of the byte at {@code position}, until it is overwritten or truncated. */
  public void makeUnreadable(String name, long position) {
    getContent(name).makeUnreadable(position);
  }

  /** Durably flips one bit of the byte at {@code position}. */
  public void corrupt(String name, long position) {
    FileContent content = getContent(name);
    content.write(
        position,
        new byte[] {(byte) (content.read(position, 1)[0] ^ (1 << random.nextInt(Byte.SIZE)))});
    content.sync();
  }

  /** As {@link #failNextSync(boolean)}, in either way. */
  public void failNextSync() {
    failNextSync(random.nextBoolean());
  }

  /**
   * Makes the next sync of a file throw, and lose or tear the writes that it covered. With {@code
   * keepingCache}, they stay readable until a power loss.
   */
  public void failNextSync(boolean keepingCache) {
    nextSyncFails = true;
    failedSyncKeepsCache = keepingCache;
  }

  /**
   * Lets {@code count} more modifications succeed and fails the next, which crashes a process in
   * the middle of a task.
   */
  public void failAfterOperations(int count) {
    operationsUntilFailure = count;
  }

  /** While the disk is full, a write stores only a prefix and then throws. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** Sets the size that {@link #measureSpace} reports. It fails no write. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  @Override
  public Space measureSpace() {
    long usedBytes = files.values().stream().mapToLong(FileContent::getSize).sum();
    return new Space(Math.max(0, capacityBytes - usedBytes), capacityBytes);
  }

  public void cancelFailures() {
    nextSyncFails = false;
    operationsUntilFailure = -1;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public boolean exists(String name) {
    return files.containsKey(name);
  }

  @Override
  public Disk.File open(String name) {
    return root.open(name);
  }

  @Override
  public void rename(String from, String to) {
    root.rename(from, to);
  }

  @Override
  public void delete(String name) {
    root.delete(name);
  }

  @Override
  public void syncDirectory() {
    root.syncDirectory();
  }

  private void applyDirectoryChanges(Predicate<DirectoryChange> filter) {
    unsyncedDirectoryChanges.stream()
        .filter(filter)
        .forEach(change -> change.action.accept(durableFiles));
    unsyncedDirectoryChanges.removeIf(filter);
  }

  private void countOperation(String operation) {
    if (operationsUntilFailure >= 0 && operationsUntilFailure-- == 0) {
      throw new InjectedDiskException(operation);
    }
  }

  private FileContent getContent(String name) {
    FileContent content = files.get(name);
    if (content == null) {
      throw new UncheckedIOException(new IOException("file " + name + " does not exist"));
    }
    return content;
  }

  private final class Directory implements Disk {
    private final String directoryName;

    Directory(String directoryName) {
      this.directoryName = directoryName;
    }

    @Override
    public List<String> listFiles() {
      return SimDisk.this.listFiles();
    }

    @Override
    public boolean exists(String name) {
      return SimDisk.this.exists(name);
    }

    @Override
    public Disk.File open(String name) {
      if (!exists(name)) {
        FileContent content = new FileContent(new byte[0]);
        changeDirectory("create", directory -> directory.put(name, content));
      }
      return new OpenFile(name, getContent(name));
    }

    @Override
    public void rename(String from, String to) {
      FileContent content = getContent(from);
      changeDirectory(
          "rename",
          directory -> {
            directory.remove(from);
            directory.put(to, content);
          });
    }

    @Override
    public void delete(String name) {
      changeDirectory("delete", directory -> directory.remove(name));
    }

    @Override
    public void syncDirectory() {
      countOperation("directory sync");
      applyDirectoryChanges(change -> change.directoryName.equals(directoryName));
    }

    @Override
    public Space measureSpace() {
      return SimDisk.this.measureSpace();
    }

    private void changeDirectory(String operation, Consumer<Map<String, FileContent>> action) {
      countOperation(operation);
      action.accept(files);
      unsyncedDirectoryChanges.add(new DirectoryChange(directoryName, action));
    }
  }

  private final class OpenFile implements Disk.File {
    private final String name;
    private final FileContent content;
    private boolean closed;

    OpenFile(String name, FileContent content) {
      this.name = name;
      this.content = content;
    }

    @Override
    public long size() {
      return requireOpen().getSize();
    }

    @Override
    public int read(long position, byte[] target, int length) {
      if (!requireOpen().isReadable(position, length)) {
        throw new InjectedDiskException("read");
      }
      byte[] bytes = content.read(position, length);
      System.arraycopy(bytes, 0, target, 0, bytes.length);
      return bytes.length;
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) {
      countOperation("write");
      Objects.checkFromIndexSize(offset, length, source.length);
      int storedLength = full ? random.nextInt(length + 1) : length;
      requireOpen().write(position, Arrays.copyOfRange(source, offset, offset + storedLength));
      if (full) {
        throw new InjectedDiskException("write to a full disk");
      }
    }

    @Override
    public void truncate(long size) {
      countOperation("truncate");
      requireOpen().truncate(size);
    }

    @Override
    public void sync() {
      countOperation("sync");
      if (nextSyncFails) {
        nextSyncFails = false;
        if (failedSyncKeepsCache) {
          content.failSync();
        } else {
          content.losePower(random);
        }
        throw new InjectedDiskException("sync");
      }
      requireOpen().sync();
    }

    @Override
    public void close() {
      closed = true;
    }

    private FileContent requireOpen() {
      if (closed) {
        throw new UncheckedIOException("file " + name + " is closed", new ClosedChannelException());
      }
      return content;
    }
  }

  /**
   * Returns the names of the files that contain {@code text} as Latin-1 bytes, compressed or not.
   */
  public List<String> listFilesContaining(String text) {
    return listFiles().stream()
        .filter(name -> StoredText.contains(readContent(name), text))
        .toList();
  }

  private byte[] readContent(String name) {
    FileContent content = getContent(name);
    return content.read(0, content.getSize());
  }
}
