package io.twoshape.store.storage;

import io.twoshape.core.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica has stored of a copy.
 *
 * @param tables in the order of their ids, each in one generation
 * @param consistentPosition no row is from a later position
 */
record CopyProgress(
    CopyKind kind,
    CopyBase base,
    List<TableLayout> tables,
    CopyCursor cursor,
    long consistentPosition,
    @Since(3) @Nullable ChangeId newestChange) {}
