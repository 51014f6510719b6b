package io.twoshape.raft;

/**
 * How well the local node serves.
 *
 * @param backlogged whether client requests have recently waited
 * @param slow whether it transfers its groups now, for any cause
 * @param degraded whether it is slow, or in the hold that follows
 */
public record NodeCondition(boolean backlogged, boolean slow, boolean degraded) {}
