package io.twoshape.lsm;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteSlice;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Accesses a store with Latin-1 strings, whose order is that of their bytes. */
final class Entries {
  private Entries() {}

  static byte[] encodeText(String text) {
    return text.getBytes(ISO_8859_1);
  }

  static String getValue(SortedStore store, String key) {
    byte[] value = store.get(encodeText(key));
    return value == null ? null : new String(value, ISO_8859_1);
  }

  static void writeValue(SortedStore store, String key, String value) {
    store.write(encodeText(key), value == null ? null : encodeText(value));
  }

  static void addEntry(SortedStore.BulkLoad load, String key, String value) {
    load.add(ByteSlice.of(encodeText(key)), ByteSlice.of(encodeText(value)));
  }

  /** Also asserts that the keys ascend. */
  static NavigableMap<String, String> scanEntries(SortedStore.Snapshot snapshot, String afterKey) {
    NavigableMap<String, String> entries = new TreeMap<>();
    boolean ascending =
        snapshot.scan(
            encodeText(afterKey),
            (key, value) -> {
              String text = new String(key.toByteArray(), ISO_8859_1);
              return entries.put(text, new String(value.toByteArray(), ISO_8859_1)) == null
                  && entries.lastKey().equals(text);
            });
    assertThat(ascending).as("keys ascend").isTrue();
    return entries;
  }

  static NavigableMap<String, String> scanEntries(SortedStore store) {
    try (SortedStore.Snapshot snapshot = store.openSnapshot()) {
      return scanEntries(snapshot, "");
    }
  }

  /** Exports {@code source} into a new store, and returns that. */
  static SortedStore copyStore(SortedStore source, SortedStores stores, String name) {
    SortedStore copy = stores.create(name);
    if (source.getSplitter() != null) {
      copy.beginSplitting(source.getSplitter());
    }
    try (SortedStore.Export export = source.beginExport(Keys.START);
        SortedStore.BulkLoad load = copy.beginBulkLoad()) {
      while (copyNextKeys(export, load)) {
        // Each call copies one batch or chunk.
      }
      load.commit();
    }
    return copy;
  }

  /** Moves sections where it can. Returns false at the end of {@code export}. */
  static boolean copyNextKeys(SortedStore.Export export, SortedStore.BulkLoad load) {
    SectionBatch batch = export.readSections();
    if (batch == null) {
      return addChunk(load, export.readChunk());
    }
    assertThat(load.tryAddSections(batch)).as("the splitters are equal").isTrue();
    return true;
  }

  /** Returns false if {@code chunk} is null. */
  static boolean addChunk(SortedStore.BulkLoad load, ByteSlice chunk) {
    if (chunk == null) {
      return false;
    }
    for (ByteReader reader = chunk.createReader(); reader.hasRemaining(); ) {
      load.add(reader.readSlice(), reader.readSlice());
    }
    return true;
  }
}
