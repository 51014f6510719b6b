package io.twoshape.server.disk;

import io.twoshape.core.runtime.Disk;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Cleaner;
import java.nio.channels.FileChannel;

/** The start of a file, mapped read-only. A disk error in a read throws {@link InternalError}. */
final class FileMapping implements Disk.Mapping {
  /** Unmaps the files of a JIT warm-up, whose nodes are discarded without being closed. */
  private static final Cleaner CLEANER = Cleaner.create();

  private final MemorySegment segment;
  private final ResidentPages residentPages;
  private final Cleaner.Cleanable unmapping;

  @SuppressWarnings("MustBeClosedChecker") // The cleanable closes the arena.
  FileMapping(FileChannel channel, long length) {
    Arena arena = Arena.ofShared();
    segment = UncheckedIo.call(() -> channel.map(FileChannel.MapMode.READ_ONLY, 0, length, arena));
    residentPages = new ResidentPages(PageReclaimMonitor.SYSTEM, length);
    unmapping = CLEANER.register(this, arena::close);
  }

  @Override
  public void read(long position, byte[] target, int length) {
    residentPages.addRange(position, length);
    MemorySegment.copy(segment, ValueLayout.JAVA_BYTE, position, target, 0, length);
  }

  @Override
  public boolean isLoaded(long position, int length) {
    return residentPages.containsRange(position, length)
        || segment.asSlice(position, length).isLoaded();
  }

  @Override
  public void close() {
    unmapping.clean();
  }
}
