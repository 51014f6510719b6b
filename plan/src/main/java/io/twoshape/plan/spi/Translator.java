package io.twoshape.plan.spi;

import io.twoshape.core.codec.ByteSlice;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits a text column into fields, and joins them again, for {@code split_column}. Implementations
 * are found through {@link java.util.ServiceLoader}. They must be deterministic and thread-safe.
 */
public interface Translator {
  /** Returns the name that plans use. */
  String getName();

  /** Returns a number that changes whenever any result changes. All nodes must have the same. */
  int getVersion();

  /** Returns the fields, in the order of the plan's {@code into} list. */
  List<String> getFieldNames();

  /** Returns the fields that a write must supply when it clears the unparsed column. */
  default List<String> getRequiredFieldNames() {
    return getFieldNames();
  }

  /**
   * Returns typical inputs. A node translates them off its event loop before it serves the plan, so
   * that no request waits for this translator's classes and data to load.
   */
  default List<String> getSampleTexts() {
    return List.of();
  }

  /** Returns one value per field, or null to keep {@code text} whole in the unparsed column. */
  @Nullable String @Nullable [] split(String text);

  /**
   * As {@link #split}, from UTF-8 to the empty {@code fields}, which stay empty if the text is
   * unparsed. Backfill calls it for every row, so an override that builds no String shortens it.
   */
  default void splitUtf8(ByteSlice text, TextFields fields) {
    @Nullable String[] values = split(text.decodeUtf8());
    if (values != null) {
      for (String value : values) {
        fields.add(value);
      }
    }
  }

  /** Returns the text for {@code fields}, of which at least one is not null. */
  String join(@Nullable String[] fields);

  /**
   * Returns whether {@code joinedText}, the join of the fields of {@code text}, holds all the
   * information in {@code text}. A row for which it does not is lossy, and blocks contract.
   */
  default boolean isEquivalent(String text, String joinedText) {
    return text.equals(joinedText);
  }

  /**
   * As {@link #isEquivalent}, for UTF-8 {@code text} and the {@code fields} that {@link #splitUtf8}
   * returned for it. {@code fields} may hold further values after those. Verification calls it for
   * every split row, so an override that builds no String shortens it.
   */
  default boolean isRecoverable(ByteSlice text, TextFields fields) {
    return isEquivalent(
        text.decodeUtf8(), join(Arrays.copyOf(fields.toStrings(), getFieldNames().size())));
  }
}
