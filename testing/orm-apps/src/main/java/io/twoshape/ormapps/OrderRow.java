package io.twoshape.ormapps;

import org.jspecify.annotations.Nullable;

/** An order in a request or a response. The {@code id} of a new one is 0. */
record OrderRow(long id, String customer, long cents, int quantity, @Nullable String currency) {}
