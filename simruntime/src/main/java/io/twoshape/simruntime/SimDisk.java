package io.twoshape.simruntime;

import io.twoshape.core.runtime.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/** An in-memory directory. A crash keeps unsynced data; {@link #losePower} may not. */
public final class SimDisk implements Disk {
  private final SplittableRandom random;
  private final Map<String, FileContent> files = new TreeMap<>();
  private final Map<String, FileContent> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, FileContent>>> unsyncedDirectoryChanges =
      new ArrayList<>();
  private int operationsUntilFailure = -1;
  private boolean nextSyncFails;
  private boolean full;

  SimDisk(SplittableRandom random) {
    this.random = random;
  }

  /**
   * Keeps a random subset of unsynced directory changes, and keeps, drops or tears each unsynced
   * write.
   */
  public void losePower() {
    unsyncedDirectoryChanges.removeIf(change -> random.nextBoolean());
    applyDirectoryChanges();
    files.clear();
    files.putAll(durableFiles);
    files.values().forEach(content -> content.losePower(random));
    cancelFailures();
  }

  /** Returns a durable copy of the current files, on which a node can restart later. */
  public SimDisk copy() {
    SimDisk copy = new SimDisk(random.split());
    files.forEach(
        (name, content) ->
            copy.files.put(name, new FileContent(content.read(0, content.getSize()))));
    copy.durableFiles.putAll(copy.files);
    return copy;
  }

  /** Durably flips one bit of the byte at {@code position}. */
  public void corrupt(String name, long position) {
    FileContent content = getContent(name);
    content.write(
        position,
        new byte[] {(byte) (content.read(position, 1)[0] ^ (1 << random.nextInt(Byte.SIZE)))});
    content.sync();
  }

  /** Makes the next sync of a file throw, and lose or tear the writes that it covered. */
  public void failNextSync() {
    nextSyncFails = true;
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
    if (!files.containsKey(name)) {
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
    applyDirectoryChanges();
  }

  private void applyDirectoryChanges() {
    unsyncedDirectoryChanges.forEach(change -> change.accept(durableFiles));
    unsyncedDirectoryChanges.clear();
  }

  private void changeDirectory(String operation, Consumer<Map<String, FileContent>> change) {
    countOperation(operation);
    change.accept(files);
    unsyncedDirectoryChanges.add(change);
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
      byte[] bytes = requireOpen().read(position, length);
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
        content.losePower(random);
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
        throw new UncheckedIOException(new IOException("file " + name + " is closed"));
      }
      return content;
    }
  }

  /** Returns the names of the files that contain {@code text} as Latin-1 bytes. */
  public List<String> listFilesContaining(String text) {
    return listFiles().stream().filter(name -> readText(name).contains(text)).toList();
  }

  private String readText(String name) {
    try (Disk.File file = open(name)) {
      return new String(file.read(0, (int) file.size()), StandardCharsets.ISO_8859_1);
    }
  }
}
