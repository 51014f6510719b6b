package io.twoshape.cli.rows;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The destination of an export. A regular file gets its name only when it is complete. */
final class ExportFile {
  /** Writes the rows, and returns their count. */
  interface Content {
    long writeTo(OutputStream output) throws IOException;
  }

  private ExportFile() {}

  /** Writes to {@code file}, or to standard output if it is null. Returns the row count. */
  static long writeContent(@Nullable Path file, Content content) throws IOException {
    if (file == null) {
      // System.out would hide a full disk or a closed pipe.
      return writeAndClose(new FileOutputStream(FileDescriptor.out), content);
    }
    if (!Files.exists(file)) {
      // Resolved first, so that an error names a missing directory and not the temporary file.
      Path directory = file.resolveSibling("").toRealPath();
      return replaceFile(directory.resolve(file.getFileName()), content);
    }
    // A redirected /dev/stdout resolves to a regular file, which the shell has open.
    if (!Files.isRegularFile(file)
        || file.startsWith("/dev/stdout")
        || file.startsWith("/dev/fd")) {
      return writeAndClose(Files.newOutputStream(file), content);
    }
    if (!Files.isWritable(file)) {
      throw new AccessDeniedException(file.toString());
    }
    return replaceFile(file.toRealPath(), content);
  }

  private static long replaceFile(Path target, Content content) throws IOException {
    Path partial =
        Files.createFile(target.resolveSibling(".twoshape-" + UUID.randomUUID() + ".partial"));
    // Covers Ctrl-C, which skips the finally block.
    partial.toFile().deleteOnExit();
    try {
      if (Files.exists(target)) {
        Files.setPosixFilePermissions(partial, Files.getPosixFilePermissions(target));
      }
      long rowCount = writeAndClose(Files.newOutputStream(partial), content);
      try (FileChannel channel = FileChannel.open(partial, StandardOpenOption.WRITE)) {
        channel.force(true);
      }
      Files.move(partial, target, StandardCopyOption.ATOMIC_MOVE);
      return rowCount;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private static long writeAndClose(OutputStream destination, Content content) throws IOException {
    try (OutputStream output = new BufferedOutputStream(destination, 1 << 16)) {
      return content.writeTo(output);
    } catch (UncheckedIOException e) {
      throw Objects.requireNonNull(e.getCause());
    }
  }
}
