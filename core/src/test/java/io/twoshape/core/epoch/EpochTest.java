package io.twoshape.core.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.schema.Table;
import java.util.AbstractList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EpochTest {
  @Test
  void purgeCheckVisitsNoTableThatBothEpochsShare() {
    List<Table> unreadableTables =
        new AbstractList<>() {
          @Override
          public Table get(int index) {
            throw new AssertionError("table " + index + " was visited");
          }

          @Override
          public int size() {
            return 600;
          }
        };

    assertThat(
            Epoch.INITIAL
                .withTables(unreadableTables)
                .hasPurgedColumnSince(Epoch.INITIAL.withTables(unreadableTables)))
        .isFalse();
  }
}
