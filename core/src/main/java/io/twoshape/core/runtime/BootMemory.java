package io.twoshape.core.runtime;

/**
 * One value of a node that outlives its process, ends with the machine's boot, and is in no backup
 * of its disk. Use it on the event loop only: no method waits for a device.
 */
public interface BootMemory {
  /** Keeps nothing, so every start is like the first one after a reboot. */
  BootMemory NONE =
      new BootMemory() {
        @Override
        public byte[] readValue() {
          return new byte[0];
        }

        @Override
        public void writeValue(byte[] value) {}
      };

  /** Returns the last value that an earlier process wrote, or an empty array. */
  byte[] readValue();

  /** Replaces the value. After this returns, no later process reads an earlier value. */
  void writeValue(byte[] value);
}
