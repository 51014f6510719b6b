package io.twoshape.testkit.measure;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads process trees and their CPU time from {@code /proc}. */
public final class ProcessTrees {
  private static final double TICKS_PER_SECOND = 100;

  /** The index of utime after the command's name. stime, cutime and cstime follow it. */
  private static final int USER_TIME_INDEX = 11;

  private ProcessTrees() {}

  /** Counts {@code root}, its children, and those that have exited. Without /proc it returns 0. */
  static double readCpuSeconds(ProcessHandle root) {
    String pid = Long.toString(root.pid());
    long ticks = readTicks(pid);
    for (String child : readChildIds(pid)) {
      ticks += readTicks(child);
    }
    return ticks / TICKS_PER_SECOND;
  }

  /** Lists the children of the main thread. {@link ProcessHandle#children} reads every process. */
  public static List<ProcessHandle> listChildren(ProcessHandle parent) {
    return readChildIds(Long.toString(parent.pid())).stream()
        .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream())
        .toList();
  }

  private static List<String> readChildIds(String pid) {
    return splitWords(readFile(Path.of("/proc", pid, "task", pid, "children")));
  }

  private static long readTicks(String pid) {
    String stat = readFile(Path.of("/proc", pid, "stat"));
    return splitWords(stat.substring(stat.lastIndexOf(')') + 1)).stream()
        .skip(USER_TIME_INDEX)
        .limit(4)
        .mapToLong(Long::parseLong)
        .sum();
  }

  private static List<String> splitWords(String text) {
    return Splitter.on(' ').trimResults().omitEmptyStrings().splitToList(text);
  }

  private static String readFile(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException _) {
      return "";
    }
  }
}
