package io.twoshape.simruntime;

/** What all processes have sent with one protocol, lost messages included. */
public final class Traffic {
  private long messageCount;
  private long byteCount;
  private long connectionCount;

  Traffic() {}

  public long getMessageCount() {
    return messageCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns the connections that this protocol was the first to use, one for each direction. */
  public long getConnectionCount() {
    return connectionCount;
  }

  void countMessage(int length) {
    messageCount++;
    byteCount += length;
  }

  void countConnection() {
    connectionCount++;
  }
}
