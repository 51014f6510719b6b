package io.twoshape.postgres.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class PoolerChecksTest {
  @Test
  void onlyClientTlsWithoutACaFileDelaysAReload() {
    assertThat(listDelays("require", "")).singleElement().asString().contains("client_tls_ca_file");
    assertThat(listDelays("require", "server.crt")).isEmpty();
    assertThat(listDelays("disable", "")).isEmpty();
  }

  private static List<String> listDelays(String mode, String caFile) {
    return PoolerChecks.listReloadDelays(
        Map.of("client_tls_sslmode", mode, "client_tls_ca_file", caFile));
  }
}
