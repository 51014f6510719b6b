package io.twoshape.postgres.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class PauseEstimateTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(30);
  private static final Duration LOGIN_TIME = Duration.ofMillis(130);

  /**
   * The pauses measured with one tier were about 1 s at the first rate, and 2.7 s at the second.
   */
  @Test
  void oneTierIsRefusedAboveTwoSeconds() {
    assertThat(createEstimate(300, Map.of("app", 5)).findLoginDelay("app")).isEmpty();
    assertThat(createEstimate(1000, Map.of("app", 5)).findLoginDelay("app"))
        .contains("role app would wait about 2400 ms for 30 logins of 130 ms each");
  }

  @Test
  void rolesShareTheLoadAndLogInConcurrently() {
    PauseEstimate estimate = createEstimate(1200, Map.of("app", 9, "report", 1));
    assertThat(estimate.findLoginDelay("app")).isPresent();
    assertThat(estimate.findLoginDelay("report")).isEmpty();
  }

  @Test
  void poolThatCannotCarryItsLoadAcrossTheLinkIsNamed() {
    assertThat(createEstimate(3000, Map.of("app", 5)).findOverload("app", 100, "default_pool_size"))
        .isEmpty();
    assertThat(
            createEstimate(4000, Map.of("app", 5))
                .findOverload("app", 100, "default_pool_size")
                .orElseThrow())
        .contains("needs 120 connections", "default_pool_size from 100");
  }

  @Test
  void eachRoleNeedsTwiceTheBusyConnectionsOrAnAlmostFullPool() {
    PoolLoad link = new PoolLoad(0, 0, false, 100, Map.of("old", 90, "new", 60));
    List<String> roles = List.of("old", "new");
    assertThat(createEstimate(1000, Map.of("old", 5)).findUnfilledLink(link, roles)).isEmpty();
    assertThat(createEstimate(3000, Map.of("old", 5)).findUnfilledLink(link, roles))
        .contains("role new has 60 of 90 connections across the link");
    assertThat(createEstimate(0, Map.of()).findUnfilledLink(PoolLoad.NONE, roles))
        .contains("role old has 0 of 1 connections across the link");
  }

  private static PauseEstimate createEstimate(int rate, Map<String, Integer> connectionCounts) {
    return new PauseEstimate(
        new PoolLoad(rate, 0, false, 100, connectionCounts), ROUND_TRIP, LOGIN_TIME);
  }
}
