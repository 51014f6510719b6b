package io.twoshape.checker.report;

/** The promises that a history can decide. */
public enum Promise {
  P1("No acknowledged write is lost"),
  P2("Rows are linearizable across shapes"),
  P3("One writable site, no stale epoch"),
  P4("Backfill overwrites and restores nothing"),
  P5("Short cutover pause, retries apply once"),
  P6("Rollback loses nothing");

  private final String title;

  Promise(String title) {
    this.title = title;
  }

  public String getTitle() {
    return title;
  }
}
