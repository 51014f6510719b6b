package io.twoshape.simruntime;

import io.twoshape.core.runtime.BootMemory;

/** The memory-backed storage of one simulated boot. A reboot replaces it with a new instance. */
public final class SimBootMemory implements BootMemory {
  private byte[] value = new byte[0];

  @Override
  public byte[] readValue() {
    return value.clone();
  }

  @Override
  public void writeValue(byte[] value) {
    this.value = value.clone();
  }
}
