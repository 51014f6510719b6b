package io.twoshape.cli.frameworks;

import io.twoshape.cli.Installation;
import io.twoshape.cli.support.CommandRun;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The applications in testing/orm-apps. */
enum Framework {
  DJANGO {
    @Override
    List<String> installRelease(int version, Path directory) throws IOException {
      Path release = Files.createTempDirectory(directory, "django");
      for (int layer = 1; layer <= version; layer++) {
        runProgram("cp", "-R", SOURCE_DIRECTORY + "/django/v" + layer + "/.", release.toString());
      }
      String installers = Installation.resolvePath("testing/installers.sh").toString();
      String programDirectory =
          runProgram("bash", "-c", "source \"$0\"; install_django", installers);
      return List.of(programDirectory + "/python3", release.resolve("serve.py").toString());
    }
  },
  HIBERNATE {
    @Override
    List<String> installRelease(int version, Path directory) {
      Path target = SOURCE_DIRECTORY.resolve("target");
      return List.of(
          Path.of(System.getProperty("java.home"), "bin", "java").toString(),
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-Xmx256m",
          "-cp",
          target.resolve("classes") + File.pathSeparator + target.resolve("dependency/*"),
          "io.twoshape.ormapps.HibernateApplication",
          Integer.toString(version));
    }
  };

  static final Path SOURCE_DIRECTORY = Installation.resolvePath("testing/orm-apps");

  /** Returns the command that starts {@code version}, whose files may be in {@code directory}. */
  abstract List<String> installRelease(int version, Path directory) throws IOException;

  private static String runProgram(String... command) {
    return CommandRun.runProcess(new ProcessBuilder(command)).assertExitStatus(0).output().strip();
  }
}
