package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.Test;

final class DriverSchemaIT {
  @Test
  void failedCreationLeavesNothing() throws Exception {
    TestServer server = TestServer.getShared(Site.A);
    try (SqlSession session = server.connect(server.createDatabase(), "twoshape")) {
      assertThatThrownBy(
              () -> session.execute(DriverSchema.formatCreation("", 0, 0, true) + "SELECT 1 / 0"))
          .hasMessageContaining("division by zero");
      assertThat(DriverSchema.isCreated(session)).isFalse();
    }
  }
}
