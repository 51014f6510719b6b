package io.twoshape.server.launcher;

import io.twoshape.server.Posix;
import java.lang.management.ManagementFactory;
import java.lang.management.RuntimeMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restarts a node that has found a corrupt file, in the same process, since a start repairs it. */
final class NodeRestarter {
  private static final Logger LOG = LoggerFactory.getLogger(NodeRestarter.class);
  private static final String RESTARTED_PROPERTY = "twoshape.restarted";

  /** The repair has checked every file, so new damage this soon means that the disk is failing. */
  private static final Duration RESTART_INTERVAL_MIN = Duration.ofMinutes(10);

  private final List<String> mainArguments;

  /** The next program would otherwise inherit the cores of a pinned thread. */
  private final List<Integer> allowedCores = Posix.listAllowedCores();

  NodeRestarter(List<String> mainArguments) {
    this.mainArguments = mainArguments;
  }

  static boolean hasRestarted() {
    return Boolean.getBoolean(RESTARTED_PROPERTY);
  }

  /** Returns only if the node must stop instead. */
  void restartNode() {
    RuntimeMXBean jvm = ManagementFactory.getRuntimeMXBean();
    if (!Posix.LINUX || (hasRestarted() && jvm.getUptime() < RESTART_INTERVAL_MIN.toMillis())) {
      return;
    }
    LOG.error("restarting the node to replace the damaged file from its peers");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvm.getInputArguments());
    command.add("-D" + RESTARTED_PROPERTY + "=true");
    command.addAll(List.of("-cp", jvm.getClassPath(), NodeMain.class.getName()));
    command.addAll(mainArguments);
    Posix.setAllowedCores(Posix.CURRENT_THREAD, allowedCores);
    Posix.closeDescriptorsOnExec();
    Posix.replaceProcess(command);
  }
}
