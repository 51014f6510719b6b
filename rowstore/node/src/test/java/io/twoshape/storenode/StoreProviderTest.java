package io.twoshape.storenode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.config.NodeSettings;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.launcher.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StoreProviderTest {
  @TempDir Path path;

  @Test
  void anInvalidSchemaCreatesNothing() throws IOException {
    Path schema = Files.writeString(path.resolve("schema.yaml"), "table: [");
    LocalClusterOptions options =
        new LocalClusterOptions(
            1, 3, 3, 3, schema, LinkConditions.NONE, NodeSettings.DEFAULT, true);
    assertThatThrownBy(() -> LocalCluster.start(path.resolve("cluster"), options))
        .isInstanceOf(InvalidInputException.class);
    assertThat(path.resolve("cluster")).doesNotExist();
  }
}
