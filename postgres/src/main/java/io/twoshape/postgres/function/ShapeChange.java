package io.twoshape.postgres.function;

import java.util.Set;

/**
 * How the view of a new shape differs from its table.
 *
 * @param hasView whether {@code viewSchema} has a view, and not the table itself
 * @param movesColumns whether it has other columns at the same positions
 * @param unsharedNames the names of the columns that only one of the two has
 */
public record ShapeChange(
    String tableName,
    String viewSchema,
    boolean hasView,
    boolean movesColumns,
    Set<String> unsharedNames) {}
