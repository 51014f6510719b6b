package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** Loads a second copy of the project's classes, in which one source file has been patched. */
final class PatchedClassLoader extends URLClassLoader {
  private PatchedClassLoader(URL[] classPath) {
    super(classPath, PatchedClassLoader.class.getClassLoader());
  }

  /**
   * Compiles {@code className}, with its one occurrence of {@code original} replaced, into {@code
   * outputDirectory}.
   */
  static PatchedClassLoader compilePatch(
      String className, String original, String replacement, Path outputDirectory)
      throws IOException {
    String module = className.substring(0, className.indexOf('.'));
    Path sourceFile =
        Stream.of("../..", "../../rowstore")
            .map(
                parent ->
                    Path.of(
                        parent,
                        module,
                        "src/main/java/io/twoshape",
                        className.replace('.', '/') + ".java"))
            .filter(Files::exists)
            .findFirst()
            .orElseThrow();
    String source = Files.readString(sourceFile);
    assertThat(source).as("the guard in %s", sourceFile).containsOnlyOnce(original);
    Path patchedFile =
        Files.writeString(
            outputDirectory.resolve(sourceFile.getFileName()),
            source.replace(original, replacement));
    int exitStatus =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                null,
                null,
                "-proc:none",
                "-cp",
                System.getProperty("java.class.path"),
                "-d",
                outputDirectory.toString(),
                patchedFile.toString());
    assertThat(exitStatus).as("the compiler's exit status").isZero();
    List<URL> classPath = new ArrayList<>(List.of(outputDirectory.toUri().toURL()));
    for (String entry :
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getProperty("java.class.path"))
            .toList()) {
      classPath.add(Path.of(entry).toUri().toURL());
    }
    return new PatchedClassLoader(classPath.toArray(URL[]::new));
  }

  /** Runs {@code seed} on the patched classes. Returns its failure, or null if it passed. */
  Throwable runSeed(long seed) {
    try {
      Object result =
          loadClass(Simulation.class.getName())
              .getMethod("runOneEnding", long.class, Consumer.class)
              .invoke(null, seed, null);
      return (Throwable) result.getClass().getMethod("failure").invoke(result);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot run seed " + seed, e);
    }
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith("io.twoshape.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : findClass(name);
  }
}
