package io.twoshape.postgres.term;

/**
 * Says that a command waits at gates, which then accept only inspections that began after this
 * request.
 *
 * @param id rises with each request, and stays when the command has ended
 * @param force whether the command has --force
 */
public record GateRequest(long id, Kind kind, boolean force) {
  public static final GateRequest NONE = new GateRequest(0, Kind.NONE, false);

  /** The step that waits. */
  public enum Kind {
    NONE,
    CUTOVER,
    TABLE_CHANGE
  }
}
