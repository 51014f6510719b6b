package io.twoshape.orchestrator.api;

import java.util.Locale;

/** Where a cutover is decided. */
public enum DecisionSite {
  /**
   * The site that the cutover leaves. It can abort without the link, and writes pause for a link
   * round trip more.
   */
  SOURCE,
  /** The site that becomes primary. The drain proofs and the decision do not cross the link. */
  TARGET;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
