package io.twoshape.raft.log;

import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;

/** Writes, reads and deletes a node's archive files, off the event loop. */
final class ArchiveStore {
  private final EventLoop loop;
  private final Disk disk;
  private final SerialTasks tasks;
  private final Queue<ArchiveFile> discardedFiles = new ArrayDeque<>();
  private long storedBytes;
  private long discardedBytes;
  private long nextNumber;
  private boolean deleting;

  ArchiveStore(EventLoop loop, Disk disk) {
    this.loop = loop;
    this.disk = disk;
    this.tasks = new SerialTasks(loop);
  }

  /** Returns the stored files in order of index, and deletes unfinished ones. It blocks. */
  List<ArchiveFile> loadFiles() {
    List<ArchiveFile> files = new ArrayList<>();
    for (String name : disk.listFiles()) {
      ArchiveFile file = ArchiveFile.parseName(name);
      if (file != null) {
        files.add(file);
        storedBytes += file.byteCount();
        nextNumber = Math.max(nextNumber, file.number() + 1);
      } else if (name.startsWith(ArchiveFile.FILE_PREFIX) && name.endsWith(Disk.TEMPORARY_SUFFIX)) {
        disk.delete(name);
      }
    }
    files.sort(Comparator.comparingLong(file -> file.base().index()));
    return files;
  }

  /** Returns the size of all files, including those that await deletion. */
  long getStoredBytes() {
    return storedBytes;
  }

  long getLiveBytes() {
    return storedBytes - discardedBytes;
  }

  /** Writes the entries after {@code base}. Each of {@code blocks} runs off the loop. */
  void writeFile(
      int groupId,
      LogPosition base,
      int sequence,
      List<Function<Disk, List<Entry>>> blocks,
      int blocksPerSync,
      Consumer<ArchiveFile> onDurable) {
    long number = nextNumber++;
    loop.offload(
        EventLoop.Pool.STORAGE,
        () -> {
          String temporaryName = ArchiveFile.FILE_PREFIX + "_" + number + Disk.TEMPORARY_SUFFIX;
          ArchiveFile written;
          try (Disk.File file = disk.open(temporaryName)) {
            ArchiveFile.Writer writer = new ArchiveFile.Writer(file, base, blocksPerSync);
            blocks.forEach(block -> writer.writeBlock(block.apply(disk)));
            writer.writeIndex();
            written =
                new ArchiveFile(groupId, base, writer.getLast(), sequence, file.size(), number);
          }
          disk.rename(temporaryName, written.formatName());
          disk.syncDirectory();
          return written;
        },
        file -> {
          storedBytes += file.byteCount();
          onDurable.accept(file);
        });
  }

  /** Reads the block that holds {@code index}. The result is empty if the file is damaged. */
  void readBlock(ArchiveFile file, long index, Consumer<Optional<EntryBatch>> onRead) {
    tasks.offloadTask(() -> Optional.ofNullable(file.readBlock(disk, index)), onRead);
  }

  void discardFile(ArchiveFile file) {
    discardedFiles.add(file);
    discardedBytes += file.byteCount();
  }

  /** Deletes one discarded file, since freeing many blocks at once would delay the log's fsync. */
  void deleteNextFile() {
    if (deleting || discardedFiles.isEmpty()) {
      return;
    }
    deleting = true;
    ArchiveFile file = discardedFiles.remove();
    tasks.offloadTask(
        () -> {
          disk.delete(file.formatName());
          disk.syncDirectory();
          return file.byteCount();
        },
        byteCount -> {
          deleting = false;
          storedBytes -= byteCount;
          discardedBytes -= byteCount;
        });
  }
}
