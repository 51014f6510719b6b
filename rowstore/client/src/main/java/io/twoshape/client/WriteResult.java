package io.twoshape.client;

import io.twoshape.core.cluster.Site;

/**
 * A committed write.
 *
 * @param version the new version of the written rows
 * @param epoch the epoch in which the write applied
 * @param site the site at which the write applied
 */
public record WriteResult(long version, long epoch, Site site) {}
