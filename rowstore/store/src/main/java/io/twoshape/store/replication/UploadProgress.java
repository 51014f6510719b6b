package io.twoshape.store.replication;

/**
 * How far one replica has sent a site copy.
 *
 * @param basePosition 0 until the standby's leader has accepted the transfer
 * @param resumed whether the transfer continues an earlier one
 */
public record UploadProgress(State state, long basePosition, boolean resumed, long sentBytes) {
  /** The state of the transfer. */
  public enum State {
    RUNNING,
    SUCCEEDED,
    FAILED
  }

  static final UploadProgress STARTED = new UploadProgress(State.RUNNING, 0, false, 0);

  UploadProgress withState(State newState) {
    return new UploadProgress(newState, basePosition, resumed, sentBytes);
  }

  UploadProgress addBytes(int byteCount) {
    return new UploadProgress(state, basePosition, resumed, sentBytes + byteCount);
  }
}
