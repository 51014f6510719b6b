package io.twoshape.orchestrator.log;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latest requests. Goals have their own quota, since repeating one can change the phase. */
final class RequestTable {
  private static final int ENTRY_COUNT_MAX = 1024;

  private final Map<String, Change.RequestDigest> digests = new LinkedHashMap<>();
  private final LinkedHashMap<String, Change.DeduplicationEntry> goalEntries =
      new LinkedHashMap<>();
  private final LinkedHashMap<String, Change.DeduplicationEntry> otherEntries =
      new LinkedHashMap<>();

  void addDigest(Change.RequestDigest digest) {
    digests.put(digest.requestId(), digest);
  }

  void addEntry(Change.DeduplicationEntry entry) {
    Change.RequestDigest digest = digests.get(entry.requestId());
    var entries = digest != null && digest.goal() ? goalEntries : otherEntries;
    entries.put(entry.requestId(), entry);
    if (entries.size() > ENTRY_COUNT_MAX) {
      digests.remove(entries.pollFirstEntry().getKey());
    }
  }

  Change.@Nullable RequestDigest findDigest(String requestId) {
    return digests.get(requestId);
  }

  Change.@Nullable DeduplicationEntry findEntry(String requestId) {
    return goalEntries.containsKey(requestId)
        ? goalEntries.get(requestId)
        : otherEntries.get(requestId);
  }

  List<Change> exportChanges() {
    return Stream.of(digests, goalEntries, otherEntries)
        .<Change>flatMap(changes -> changes.values().stream())
        .toList();
  }
}
