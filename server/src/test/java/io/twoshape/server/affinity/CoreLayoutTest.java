package io.twoshape.server.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CoreLayoutTest {
  private static final List<NodeInfo> NODES =
      IntStream.range(0, 12)
          .mapToObj(
              index ->
                  new NodeInfo(
                      index + 1,
                      NodeInfo.Role.STORE,
                      index < 6 ? Site.A : Site.B,
                      "localhost",
                      1,
                      2))
          .toList();

  @Test
  void eventLoopSharesItsCoreWithNoOtherThreadOfItsSite() {
    CoreLayout layout = CoreLayout.divideCores(listCores(0, 32), NODES, true).orElseThrow();
    assertThat(layout.loopCores().values()).hasSize(12).doesNotHaveDuplicates();
    for (NodeInfo node : NODES) {
      List<Integer> siteLoopCores =
          NODES.stream()
              .filter(other -> other.site() == node.site())
              .map(layout.loopCores()::get)
              .toList();
      for (ThreadRole role :
          EnumSet.complementOf(EnumSet.of(ThreadRole.EVENT_LOOP, ThreadRole.COLLECTOR))) {
        assertThat(layout.selectCores(node, role))
            .isNotEmpty()
            .doesNotContainAnyElementsOf(siteLoopCores)
            .doesNotContainAnyElementsOf(layout.clientCores());
      }
    }
  }

  @Test
  void singleNodeUsesOnlyTheCoresThatItWasGiven() {
    NodeInfo node = NODES.getFirst();
    CoreLayout layout =
        CoreLayout.divideCores(listCores(8, 12), List.of(node), false).orElseThrow();
    assertThat(layout.selectCores(node, ThreadRole.EVENT_LOOP)).containsExactly(9);
    assertThat(layout.selectCores(node, ThreadRole.BACKGROUND)).containsExactly(8, 10, 11);
  }

  @Test
  void machineWithTooFewCoresHasNoLayout() {
    assertThat(CoreLayout.divideCores(listCores(0, 16), NODES, true)).isEmpty();
    assertThat(CoreLayout.divideCores(List.of(), List.of(), false)).isEmpty();
  }

  private static List<Integer> listCores(int start, int end) {
    return IntStream.range(start, end).boxed().toList();
  }
}
