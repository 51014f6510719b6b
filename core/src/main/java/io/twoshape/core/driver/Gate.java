package io.twoshape.core.driver;

/** One condition of a step, with the reason why it is open or closed. */
public record Gate(String name, boolean open, String reason) {
  public String formatReason() {
    return name + ": " + reason;
  }
}
