package io.twoshape.postgres.shape;

import io.twoshape.core.row.RefusalException;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The targets that a client had written before an edit of the source.
 *
 * @param text their join by the plan's SQL, whose layout may differ from the translator's
 */
public record WrittenFields(PlanOperation operation, String text, List<@Nullable String> fields) {
  /**
   * Returns the fields after the edit, if it is inside one of them. The trigger checks that they
   * join to {@code editedText}.
   */
  public Optional<List<@Nullable String>> carryEdit(String editedText) {
    if (editedText.equals(text)) {
      return Optional.of(fields);
    }
    Set<List<@Nullable String>> candidates = new HashSet<>();
    for (int index = 0; index < fields.size() - 1; index++) {
      String field = fields.get(index);
      if (field == null || field.isEmpty()) {
        continue;
      }
      for (int start = text.indexOf(field); start >= 0; start = text.indexOf(field, start + 1)) {
        String suffix = text.substring(start + field.length());
        int end = editedText.length() - suffix.length();
        if (end > start
            && editedText.regionMatches(0, text, 0, start)
            && editedText.endsWith(suffix)) {
          List<@Nullable String> candidate = new ArrayList<>(fields);
          candidate.set(index, editedText.substring(start, end));
          candidates.add(candidate);
        }
      }
    }
    candidates.removeIf(candidate -> !isCarriedByPlan(candidate));
    return candidates.size() == 1 ? candidates.stream().findFirst() : Optional.empty();
  }

  /** Applies the plan's own rule to the same edit in the translator's layout. */
  private boolean isCarriedByPlan(List<@Nullable String> candidate) {
    try {
      @Nullable Object[] source = operation.translate(Direction.DOWN, candidate.toArray());
      @Nullable Object[] carried = operation.carryEdit(fields.toArray(), source);
      return Arrays.equals(
          candidate.toArray(),
          carried == null ? operation.translate(Direction.UP, source) : carried);
    } catch (RefusalException e) {
      return false;
    }
  }
}
