package io.twoshape.simruntime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file's bytes, with the changes that no sync has made durable yet. */
final class FileContent {
  private final List<Change> unsyncedChanges = new ArrayList<>();
  private final Buffer durable;
  private Buffer visible;
  private long unreadablePosition = -1;

  /** A write of {@code bytes} at {@code position}, or without bytes a truncation to it. */
  private record Change(int position, byte @Nullable [] bytes) {}

  /** A growable array whose bytes past {@code size} are zero. */
  private static final class Buffer {
    byte[] bytes;
    int size;

    Buffer(byte[] content) {
      bytes = content.clone();
      size = content.length;
    }

    void apply(Change change) {
      byte[] source = change.bytes();
      if (source == null) {
        int newSize = Math.min(size, change.position());
        Arrays.fill(bytes, newSize, size, (byte) 0);
        size = newSize;
        return;
      }
      int end = change.position() + source.length;
      if (end > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(end, bytes.length * 2));
      }
      System.arraycopy(source, 0, bytes, change.position(), source.length);
      size = Math.max(size, end);
    }
  }

  FileContent(byte[] content) {
    durable = new Buffer(content);
    visible = new Buffer(content);
  }

  int getSize() {
    return visible.size;
  }

  byte[] read(long position, int length) {
    return Arrays.copyOfRange(
        visible.bytes,
        (int) Math.min(position, visible.size),
        (int) Math.min(position + length, visible.size));
  }

  void write(long position, byte[] bytes) {
    addChange(new Change(Math.toIntExact(position), bytes));
  }

  void truncate(long size) {
    addChange(new Change(Math.toIntExact(size), null));
  }

  void makeUnreadable(long position) {
    unreadablePosition = position;
  }

  boolean isReadable(long position, int length) {
    return unreadablePosition < position || unreadablePosition >= position + length;
  }

  private void addChange(Change change) {
    byte[] bytes = change.bytes();
    if (!isReadable(change.position(), bytes == null ? Integer.MAX_VALUE : bytes.length)) {
      unreadablePosition = -1;
    }
    visible.apply(change);
    unsyncedChanges.add(change);
  }

  void sync() {
    unsyncedChanges.forEach(durable::apply);
    unsyncedChanges.clear();
  }

  /** Models a failed fsync on Linux: the unsynced writes stay readable, and no sync stores them. */
  void failSync() {
    unsyncedChanges.removeIf(change -> change.bytes() != null);
    sync();
  }

  /** Keeps, drops or tears each unsynced change, and empties the page cache. */
  void losePower(RandomGenerator random) {
    for (Change change : unsyncedChanges) {
      switch (random.nextInt(3)) {
        case 0 -> durable.apply(change);
        case 1 -> durable.apply(tearChange(change, random));
        default -> {}
      }
    }
    unsyncedChanges.clear();
    visible = new Buffer(Arrays.copyOf(durable.bytes, durable.size));
  }

  private static Change tearChange(Change change, RandomGenerator random) {
    byte[] bytes = change.bytes();
    if (bytes == null) {
      return change;
    }
    int split = random.nextInt(bytes.length + 1);
    return random.nextInt(4) > 0
        ? new Change(change.position(), Arrays.copyOf(bytes, split))
        : new Change(change.position() + split, Arrays.copyOfRange(bytes, split, bytes.length));
  }
}
