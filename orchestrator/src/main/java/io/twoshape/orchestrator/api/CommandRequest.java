package io.twoshape.orchestrator.api;

/**
 * A command with its identity.
 *
 * @param id unique per command, such as a UUID; a request with a known id only reads its result
 * @param operator who appears in the history
 * @param expectedEpoch the command is refused unless this is the current epoch; or {@link
 *     #ANY_EPOCH}
 * @param ageMillis the time since the operator issued the command; an advance or rollback without a
 *     target phase is refused if the phase has changed in that time
 * @param timeoutMillis the time from now after which a goal takes no further step; or {@link
 *     #NO_TIMEOUT}
 */
public record CommandRequest(
    String id,
    String operator,
    long expectedEpoch,
    Command command,
    long ageMillis,
    long timeoutMillis) {
  public static final long ANY_EPOCH = 0;
  public static final long NO_TIMEOUT = 0;

  public CommandRequest(String id, String operator, long expectedEpoch, Command command) {
    this(id, operator, expectedEpoch, command, 0, NO_TIMEOUT);
  }

  /** Returns this request with its age and timeout as of {@code elapsedMillis} later. */
  public CommandRequest addElapsedTime(long elapsedMillis) {
    return new CommandRequest(
        id,
        operator,
        expectedEpoch,
        command,
        ageMillis + elapsedMillis,
        timeoutMillis == NO_TIMEOUT ? NO_TIMEOUT : Math.max(1, timeoutMillis - elapsedMillis));
  }
}
