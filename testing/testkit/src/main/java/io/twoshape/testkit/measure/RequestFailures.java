package io.twoshape.testkit.measure;

/**
 * The requests that failed with one error code.
 *
 * @param message the error message of one of them
 */
public record RequestFailures(long writeCount, long readCount, String message) {
  public long countRequests() {
    return writeCount + readCount;
  }

  public RequestFailures add(RequestFailures other) {
    return new RequestFailures(writeCount + other.writeCount, readCount + other.readCount, message);
  }
}
