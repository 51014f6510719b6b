package io.twoshape.postgres.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.term.Shard;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class TierTest {
  /**
   * PgBouncer takes a name's last definition, so a shared name would lead to the other database.
   */
  @Test
  void clustersThatShareAPgBouncerHaveDifferentLinkPools() {
    assertThat(Tier.formatLinkName(new Shard("364d6c8f0d54a950", 0, Map.of()), Site.B))
        .isNotEqualTo(Tier.formatLinkName(new Shard("81c07a5e9b3f2d46", 0, Map.of()), Site.B));
  }
}
