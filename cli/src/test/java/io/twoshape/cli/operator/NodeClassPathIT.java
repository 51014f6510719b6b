package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.cli.support.TestCluster;
import io.twoshape.server.config.NodeEntry;
import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NodeClassPathIT {
  @Test
  void nodesGetTheirDriverAndTheTranslatorsButNoTestCodeOrCli(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(directory)) {
      for (NodeEntry node : cluster.getDirectory().getConfig().nodes()) {
        // ProcessHandle truncates a long command line.
        String commandLine =
            new ProcessBuilder("ps", "-ww", "-o", "args=", "-p", node.pid().toString())
                .start()
                .inputReader()
                .readLine();
        String classPath = commandLine.replaceAll(".* -cp (.*) io.twoshape.*", "$1");
        List<URL> urls = new ArrayList<>();
        for (String entry : classPath.split(File.pathSeparator, -1)) {
          urls.add(Path.of(entry).toUri().toURL());
        }
        try (URLClassLoader loader = new URLClassLoader(urls.toArray(URL[]::new), null)) {
          assertThat(
                  List.of(
                      "server",
                      "storenode",
                      "postaladdress",
                      "cli",
                      "checker",
                      "simruntime",
                      "simulator",
                      "testkit",
                      "ycsb",
                      "example"))
              .filteredOn(name -> loader.getResource("io/twoshape/" + name + "/") != null)
              .containsExactly("server", "storenode", "postaladdress");
          assertThat(List.of("picocli/", "org/junit/"))
              .allMatch(name -> loader.getResource(name) == null);
        }
      }
    }
  }
}
