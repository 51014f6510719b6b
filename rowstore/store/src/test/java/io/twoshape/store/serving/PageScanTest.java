package io.twoshape.store.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.protocol.Operation;
import java.lang.reflect.Proxy;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Scans records of one byte, whose rows are large or slow to derive. */
final class PageScanTest {
  private long nowNanos;

  @Test
  void countsTheBytesOfDerivedValues() {
    assertThat(countPageRows(9000, Duration.ZERO)).isBetween(50, 60);
  }

  @Test
  void endsASlowPageAfterAtLeastOneRow() {
    assertThat(countPageRows(1, Duration.ofMillis(10))).isEqualTo(25);
    assertThat(countPageRows(1, Duration.ofSeconds(5))).isEqualTo(1);
  }

  @Test
  void refusesARowThatNoMessageCanCarry() {
    assertThatThrownBy(() -> countPageRows(Network.MESSAGE_BYTES_MAX, Duration.ZERO))
        .isInstanceOf(RefusalException.class)
        .hasMessageContaining("bytes in shape 'v2'");
  }

  private int countPageRows(int valueBytes, Duration readTime) {
    Row row = Row.of("notes", "x".repeat(valueBytes));
    RecordMapper mapper =
        (RecordMapper)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {RecordMapper.class},
                (_, _, _) -> {
                  nowNanos += readTime.toNanos();
                  return row;
                });
    PageScan scan =
        new PageScan(
            new Target(1, "v2", 1, mapper, 0), new Operation.Scan("", 2000, false), () -> nowNanos);
    ByteSlice content = ByteSlice.of(new byte[] {2});
    int rowCount = 0;
    while (scan.visit(content, content)) {
      rowCount++;
    }
    return rowCount;
  }
}
