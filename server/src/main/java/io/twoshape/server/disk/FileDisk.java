package io.twoshape.server.disk;

import io.twoshape.core.runtime.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** A directory of the file system. */
public final class FileDisk implements Disk {
  private final Path directory;

  public FileDisk(Path directory) {
    this.directory = directory;
  }

  @Override
  public List<String> listFiles() {
    return FileTrees.listChildren(directory).stream()
        .map(path -> path.getFileName().toString())
        .sorted()
        .toList();
  }

  @Override
  public boolean exists(String name) {
    // Files.exists would report a file that cannot be examined as missing.
    return !Files.notExists(directory.resolve(name));
  }

  @Override
  public Disk.File open(String name) {
    return new ChannelFile(
        UncheckedIo.call(
            () ->
                FileChannel.open(
                    directory.resolve(name),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE)));
  }

  @Override
  public void rename(String from, String to) {
    UncheckedIo.run(
        () ->
            Files.move(
                directory.resolve(from), directory.resolve(to), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void delete(String name) {
    UncheckedIo.run(() -> Files.deleteIfExists(directory.resolve(name)));
  }

  @Override
  public void syncDirectory() {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Space measureSpace() {
    // Files.getFileStore would read the mount table at every call.
    java.io.File file = directory.toFile();
    long usableBytes = file.getUsableSpace();
    // As in df's percentage, reserved blocks count as neither free nor used.
    return new Space(usableBytes, file.getTotalSpace() - file.getFreeSpace() + usableBytes);
  }

  private record ChannelFile(FileChannel channel) implements Disk.File {
    // The JDK copies a heap buffer through a cached per-thread direct buffer of the same size.
    private static final int TRANSFER_BYTES_MAX = 1 << 20;

    @Override
    public long size() {
      return UncheckedIo.call(channel::size);
    }

    @Override
    public int read(long position, byte[] target, int length) {
      int readCount = 0;
      while (readCount < length) {
        ByteBuffer slice =
            ByteBuffer.wrap(target, readCount, Math.min(length - readCount, TRANSFER_BYTES_MAX));
        long start = position + readCount;
        int byteCount = UncheckedIo.call(() -> channel.read(slice, start));
        if (byteCount < 0) {
          break;
        }
        readCount += byteCount;
      }
      return readCount;
    }

    @Override
    public Disk.Mapping map(long length) {
      return new FileMapping(channel, length);
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) {
      int writtenCount = 0;
      while (writtenCount < length) {
        ByteBuffer slice =
            ByteBuffer.wrap(
                source, offset + writtenCount, Math.min(length - writtenCount, TRANSFER_BYTES_MAX));
        long start = position + writtenCount;
        writtenCount += UncheckedIo.call(() -> channel.write(slice, start));
      }
    }

    @Override
    public void truncate(long size) {
      UncheckedIo.run(() -> channel.truncate(size));
    }

    @Override
    public void sync() {
      UncheckedIo.run(() -> channel.force(false));
    }

    @Override
    public void close() {
      UncheckedIo.run(channel::close);
    }
  }
}
