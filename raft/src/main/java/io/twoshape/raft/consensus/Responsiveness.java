package io.twoshape.raft.consensus;

/**
 * A node's judgement of how promptly it exchanges messages, which decides whether it should lead.
 */
public enum Responsiveness {
  /** It may take leadership from a slow node. */
  PROMPT,
  /** It is sometimes late, or has no recent measurement. */
  UNCERTAIN,
  /** It has been slow recently, and is not given leadership for balance. */
  DEGRADED
}
