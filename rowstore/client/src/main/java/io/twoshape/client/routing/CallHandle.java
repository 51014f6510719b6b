package io.twoshape.client.routing;

/** A call that a {@link RequestRouter} has accepted, for {@link RequestRouter#cancelCall}. */
public sealed interface CallHandle permits Call {}
