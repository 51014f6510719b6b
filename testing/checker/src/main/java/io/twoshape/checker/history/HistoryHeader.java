package io.twoshape.checker.history;

import java.util.List;

/**
 * What a recorder states before its first event.
 *
 * @param schemaText the schema file of the cluster
 * @param planTexts the plan files, in the order of their attempts; a plan that is rolled back and
 *     started again need not be repeated
 * @param clockErrorMicros the largest distance between this recorder's clock and the clock that all
 *     recorders of the run refer to; 0 if they share one clock
 */
public record HistoryHeader(String schemaText, List<String> planTexts, long clockErrorMicros) {}
