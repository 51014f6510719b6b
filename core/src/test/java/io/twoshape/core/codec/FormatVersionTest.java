package io.twoshape.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class FormatVersionTest {
  record ItemV1(String name, int count) {}

  record OrderV1(long id, List<ItemV1> items) {}

  record Item(String name, @Since(2) double price, @Since(2) List<String> tags, int count) {}

  record Order(long id, @Since(2) @Nullable String note, List<Item> items, @Since(2) ItemV1 gift) {}

  private static final Codec<Order> CODEC = Codec.addEscapedVersion(Codecs.derive(Order.class), 2);
  private static final Order ORDER =
      new Order(7, "note", List.of(new Item("a", 1.5, List.of("tag"), 3)), new ItemV1("b", 1));

  @Test
  void componentsThatOlderDataLacksReadAsZero() {
    byte[] encoded =
        Codecs.derive(OrderV1.class).encode(new OrderV1(7, List.of(new ItemV1("a", 3))));

    assertThat(CODEC.decode(encoded))
        .isEqualTo(new Order(7, null, List.of(new Item("a", 0, List.of(), 3)), new ItemV1("", 0)));
  }

  @Test
  void currentVersionKeepsEveryComponent() {
    assertThat(CODEC.decode(CODEC.encode(ORDER))).isEqualTo(ORDER);
  }

  @Test
  void laterVersionIsRefused() {
    byte[] encoded = Codec.addEscapedVersion(Codecs.derive(Order.class), 3).encode(ORDER);

    assertThatThrownBy(() -> CODEC.decode(encoded)).hasMessageContaining("format version is 3");
  }
}
