package io.twoshape.simruntime;

import io.twoshape.core.runtime.Protocol;

/** An encoded message on its way from process {@code from} to process {@code to}. */
public record Envelope(int from, int to, Protocol<?> protocol, byte[] bytes) {
  public Object decodeMessage() {
    return protocol.codec().decode(bytes);
  }

  @Override
  public String toString() {
    return from + " -> " + to + " " + decodeMessage();
  }
}
