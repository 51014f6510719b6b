package io.twoshape.storedriver;

import io.twoshape.core.cluster.BrokenLink;
import io.twoshape.core.cluster.NodeInfo;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes broken links for the status, once per pair of nodes. */
final class LinkProblems {
  private LinkProblems() {}

  static Stream<String> describeLinks(List<BrokenLink> links) {
    return links.stream()
        .collect(Collectors.groupingBy(LinkProblems::formatEnds, TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .flatMap(pair -> describeLink(pair.getKey(), pair.getValue()).stream());
  }

  private static Optional<String> describeLink(String ends, List<BrokenLink> reports) {
    int relayId = reports.stream().mapToInt(BrokenLink::relayId).max().orElseThrow();
    if (relayId != NodeInfo.NO_NODE) {
      return Optional.of(
          "the link between %s is broken; node %d relays their messages".formatted(ends, relayId));
    }
    // Unless both ends report it, one of them is probably down, which the status shows elsewhere.
    return reports.size() == 1
        ? Optional.empty()
        : Optional.of(
            "the link between %s is down or congested: they have heard nothing from each other for a second, directly or through a relay"
                .formatted(ends));
  }

  private static String formatEnds(BrokenLink link) {
    return "nodes %d and %d"
        .formatted(Math.min(link.nodeId(), link.peerId()), Math.max(link.nodeId(), link.peerId()));
  }
}
