package io.twoshape.core.runtime;

/**
 * The authenticated sender of a message.
 *
 * @param id a node id (positive), or a negative id that is valid while a client's connection lasts
 * @param name what a client calls itself, such as its app server's host name
 */
public record Peer(int id, Role role, String name) {
  /** Privilege levels, lowest first. */
  public enum Role {
    APP,
    OPERATOR,
    NODE
  }

  public static Peer createNode(int nodeId) {
    return new Peer(nodeId, Role.NODE, "node-" + nodeId);
  }
}
