package io.twoshape.store.maintenance;

/**
 * Identifies a replica's rows at one position. A replica that lacks some writes has a wrong row
 * count or else a lower {@code versionSum}, because those writes were later than all its outdated
 * rows.
 *
 * @param countsMatch whether each table has as many rows as its logged writes have counted
 */
public record RowSummary(long rowCount, boolean countsMatch, long versionSum) {}
