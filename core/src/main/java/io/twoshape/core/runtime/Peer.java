package io.twoshape.core.runtime;

/**
 * The authenticated sender of a message.
 *
 * @param id a node id (positive), or a negative id that is valid while a client's connection lasts
 * @param name what a client calls itself, such as its app server's host name
 */
public record Peer(int id, Role role, String name) {
  /** What a token allows. */
  public enum Role {
    APP,
    OPERATOR,
    NODE;

    /** Every role may use rows. A node runs no command, and an operator sends no node traffic. */
    public boolean includesRole(Role required) {
      return this == required || required == APP;
    }
  }

  public static Peer createNode(int nodeId) {
    return new Peer(nodeId, Role.NODE, "node-" + nodeId);
  }
}
