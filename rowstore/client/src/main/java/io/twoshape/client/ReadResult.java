package io.twoshape.client;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.Row;

/**
 * A row as read.
 *
 * @param columns the values, without the key
 * @param version the row's version, for a conditional write
 * @param shape the shape of {@code columns}
 * @param epoch the epoch of the shard that served the read
 * @param site the site that served the read
 */
public record ReadResult(Row columns, long version, String shape, long epoch, Site site) {}
