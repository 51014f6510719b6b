package io.twoshape.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeLibrariesTest {
  /** Runs in its own JVM, because Netty loads each library once. */
  static final class ProviderPrinter {
    private ProviderPrinter() {}

    public static void main(String[] arguments) {
      NativeLibraries.loadLibraries(Path.of(arguments[0]), true, _ -> {});
      System.out.print(SslContext.defaultServerProvider());
    }
  }

  @Test
  void keepsTheNativeTlsProvider(@TempDir Path directory) throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                ProviderPrinter.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(process.inputReader().lines()).contains("OPENSSL");
  }
}
