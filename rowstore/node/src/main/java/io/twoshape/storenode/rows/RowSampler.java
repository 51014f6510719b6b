package io.twoshape.storenode.rows;

import io.twoshape.client.ScanPage;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.VersionedRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Samples a table with short scans. The first rows of each shard would be the oldest ones in a
 * table with sequential keys, so scans start at key prefixes from across the key range.
 */
record RowSampler(int shardCount, PageSource source) {
  private static final int PREFIX_COUNT_MIN = 16;
  private static final int SCAN_COUNT_MAX = 256;
  private static final String LAST_CHARACTER = Character.toString(Character.MAX_CODE_POINT);

  /** Scans one shard. */
  interface PageSource {
    ScanPage scanPage(int shard, String afterKey, int limit);
  }

  /** Sampled rows. {@code complete} means that they are the whole table. */
  record Sample(List<VersionedRow> rows, boolean complete) {}

  /** Returns about {@code size} rows. */
  Sample sampleRows(int size) {
    List<VersionedRow> firstRows = readFirstRows(size + 1);
    if (firstRows.size() <= size) {
      return new Sample(firstRows, true);
    }
    List<String> prefixes = findPrefixes();
    int scanCount = Math.min(size, SCAN_COUNT_MAX);
    int limit = Math.min(Math.ceilDiv(size, scanCount), Limits.BATCH_ROW_COUNT_MAX);
    Map<String, VersionedRow> rows = new LinkedHashMap<>();
    Map<String, String> cursors = new HashMap<>();
    for (int i = 0; i < scanCount; i++) {
      String prefix = prefixes.get(i * prefixes.size() / scanCount);
      int shard = i % shardCount;
      String range = shard + ":" + prefix;
      for (VersionedRow row :
          source.scanPage(shard, cursors.getOrDefault(range, prefix), limit).rows()) {
        rows.put(row.key(), row);
        cursors.put(range, row.key());
      }
    }
    // Scans that overlap or end early leave the sample short.
    for (int i = 0; rows.size() < size; i++) {
      rows.putIfAbsent(firstRows.get(i).key(), firstRows.get(i));
    }
    return new Sample(List.copyOf(rows.values()), false);
  }

  private List<VersionedRow> readFirstRows(int count) {
    List<VersionedRow> rows = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      for (String afterKey = ""; afterKey != null && rows.size() < count; ) {
        ScanPage page =
            source.scanPage(
                shard, afterKey, Math.min(count - rows.size(), Limits.BATCH_ROW_COUNT_MAX));
        rows.addAll(page.rows());
        afterKey = page.resumeAfterKey();
      }
    }
    return rows;
  }

  /** Keys are hashed to shards, so the prefixes of one shard stand for those of all. */
  private List<String> findPrefixes() {
    List<String> prefixes = List.of("");
    for (int length = 1; prefixes.size() < PREFIX_COUNT_MIN; length++) {
      List<String> longer = listPrefixes(length);
      if (longer.isEmpty() || longer.equals(prefixes)) {
        break;
      }
      prefixes = longer;
    }
    return prefixes;
  }

  /**
   * Lists the distinct prefixes of {@code length} code points, with one single-row scan for each.
   */
  private List<String> listPrefixes(int length) {
    List<String> prefixes = new ArrayList<>();
    List<VersionedRow> next = source.scanPage(0, "", 1).rows();
    while (!next.isEmpty() && prefixes.size() < SCAN_COUNT_MAX) {
      int[] codePoints = next.getFirst().key().codePoints().limit(length).toArray();
      String prefix = new String(codePoints, 0, codePoints.length);
      prefixes.add(prefix);
      next =
          source
              .scanPage(0, codePoints.length < length ? prefix : prefix + LAST_CHARACTER, 1)
              .rows();
    }
    return prefixes;
  }
}
