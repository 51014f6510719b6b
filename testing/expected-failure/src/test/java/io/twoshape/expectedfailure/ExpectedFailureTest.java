package io.twoshape.expectedfailure;

import static io.twoshape.expectedfailure.ExpectedFailureInterceptor.requireFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;

final class ExpectedFailureTest {
  @Test
  @ExpectedFailure("row 7.*lost")
  void acceptsTheNamedFailure() {
    fail("row 7\nis lost");
  }

  @Test
  void rethrowsAnotherFailure() {
    assertThatThrownBy(() -> requireFailure(() -> fail("no server"), "lost"))
        .hasMessage("no server");
  }

  @Test
  void failsIfTheTestPasses() {
    assertThatThrownBy(() -> requireFailure(() -> null, "passed"))
        .hasMessageContaining("Remove @ExpectedFailure");
  }
}
