package io.twoshape.rpc.transport;

/**
 * The rule for the names that clients give themselves, which are printed in operators' terminals.
 */
public final class ClientNames {
  private static final int LENGTH_MAX = 255;

  /** The error message for an invalid name. */
  public static final String RULE =
      "the client name must have at most " + LENGTH_MAX + " characters and no control character";

  private ClientNames() {}

  public static boolean isValid(String name) {
    return name.length() <= LENGTH_MAX && name.chars().noneMatch(Character::isISOControl);
  }
}
