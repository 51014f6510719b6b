package io.twoshape.postgres.ddl;

import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How a file runs.
 *
 * @param role the role of its statements; null for the database's owner
 * @param lockTimeout how long one attempt waits for a lock, and so makes clients wait behind it
 * @param timeout how long it waits for one thing, such as a lock in all attempts or the standby
 * @param onWait is told each new reason of a wait that has lasted for a second
 */
public record DdlOptions(
    @Nullable String role, Duration lockTimeout, Duration timeout, Consumer<String> onWait) {}
