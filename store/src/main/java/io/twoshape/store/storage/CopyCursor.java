package io.twoshape.store.storage;

import java.util.List;

/**
 * The part of a shard that a copy has yet to send.
 *
 * @param tableIds the remaining tables, in the copy's order
 * @param afterKey the first table's keys up to this one have been sent
 */
public record CopyCursor(List<Integer> tableIds, byte[] afterKey) {}
