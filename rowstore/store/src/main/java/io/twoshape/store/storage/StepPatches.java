package io.twoshape.store.storage;

import java.util.List;
import java.util.function.Consumer;

/**
 * The patches that one rewrite step applies or, if there are none, creates.
 *
 * @param received in key order; the step ends where the last one does
 * @param onCreated runs off the event loop
 */
public record StepPatches(List<RewritePatch> received, Consumer<RewritePatch> onCreated) {
  public static final StepPatches NONE = new StepPatches(List.of(), _ -> {});
}
