package io.twoshape.client;

import io.twoshape.core.row.VersionedRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of one shard.
 *
 * @param rows the rows in key order; it can be empty before the end of the shard
 * @param resumeAfterKey the {@code afterKey} of the next page, or null at the end of the shard
 */
public record ScanPage(List<VersionedRow> rows, @Nullable String resumeAfterKey) {}
