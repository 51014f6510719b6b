package io.twoshape.storenode.warmup;

import io.twoshape.core.runtime.Disk;
import io.twoshape.server.disk.FileDisk;
import io.twoshape.server.disk.FileTrees;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Closes every file that was opened through it. A node has no shutdown path, so it leaves its log
 * open.
 */
final class ScopedDisk implements Disk {
  private final Disk disk;
  private final Queue<File> openedFiles = new ConcurrentLinkedQueue<>();

  ScopedDisk(Path directory) {
    disk = new FileDisk(FileTrees.createPrivateDirectory(directory));
  }

  @Override
  public List<String> listFiles() {
    return disk.listFiles();
  }

  @Override
  public boolean exists(String name) {
    return disk.exists(name);
  }

  @Override
  public File open(String name) {
    File file = disk.open(name);
    openedFiles.add(file);
    return file;
  }

  @Override
  public void rename(String from, String to) {
    disk.rename(from, to);
  }

  @Override
  public void delete(String name) {
    disk.delete(name);
  }

  @Override
  public void syncDirectory() {
    disk.syncDirectory();
  }

  void closeFiles() {
    openedFiles.forEach(File::close);
  }
}
