package io.twoshape.plan.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SuggestionsTest {
  @Test
  void suggestsANameThatDiffersOnlyInCase() {
    assertThat(Suggestions.describeUnknown("column", "order_id", List.of("STATUS", "ORDER_ID")))
        .isEqualTo("unknown column 'order_id'; did you mean 'ORDER_ID'?");
  }
}
