package io.twoshape.raft.log;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.MalformedDataException;

/** A log position and the configuration in effect at it. */
public record LogSummary(LogPosition position, Configuration configuration) {
  public static final LogSummary EMPTY = new LogSummary(LogPosition.EMPTY, Configuration.EMPTY);

  private static final int FORMAT_VERSION = 3;
  private static final Codec<LogSummary> METADATA_CODEC =
      Codec.addVersion(
          Codecs.derive(LogSummary.class),
          2,
          FORMAT_VERSION,
          version ->
              new MalformedDataException("unsupported checkpoint metadata version " + version));

  /** Returns the metadata that a state machine stores with a checkpoint. */
  public byte[] encodeMetadata() {
    return METADATA_CODEC.encode(this);
  }

  public static LogSummary decodeMetadata(byte[] metadata) {
    return METADATA_CODEC.decode(metadata);
  }

  public LogSummary selectLater(LogSummary other) {
    return position.isBehind(other.position) ? other : this;
  }
}
