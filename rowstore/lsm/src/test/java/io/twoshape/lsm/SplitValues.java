package io.twoshape.lsm;

import io.twoshape.plan.record.RecordSplitter;
import io.twoshape.plan.record.RecordSplitter.Role;
import java.util.List;

/** Stored records as Latin-1 strings. Contract removes column 2, and keeps columns 1 and 3. */
final class SplitValues {
  static final String REMOVED_TEXT = "<removed>";
  static final RecordSplitter SPLITTER =
      new RecordSplitter(7, List.of(Role.UNKNOWN, Role.KEPT, Role.REMOVED, Role.KEPT));

  private SplitValues() {}

  /** Takes texts of up to 100 letters and digits. Column 2 is absent if {@code removed} is null. */
  static String formatRecord(boolean converted, String kept, String removed) {
    return (converted ? "\1\1\7" : "\1\1\0")
        + formatCell(1, kept)
        + (removed == null ? "" : formatCell(2, REMOVED_TEXT + removed))
        + formatCell(3, kept);
  }

  static String getMainPart(String record) {
    return record.replaceFirst("(?s)\4." + REMOVED_TEXT + "\\w*", "");
  }

  private static String formatCell(int columnId, String content) {
    return Character.toString(columnId << 1) + Character.toString(content.length() + 1) + content;
  }
}
