package io.twoshape.checker.format;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.checker.model.HistoryModel;
import io.twoshape.checker.model.ShapeModel;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;

/**
 * Encodes the events of one thread into a sequential buffer, which a {@link BlockAssembler} later
 * distributes over the partitions. It is not thread-safe.
 *
 * <pre>
 * batch        = (partition:byte sent:varint entry:bytes)*
 * entry        = type:byte shape:varint key:string body
 * call         = client:varint duration:varint
 * load         = version+1:varint columns:bytes
 * read         = call version:varint digest:8
 * refused read = call epoch:varint
 * write        = call pause+1:varint kind:byte expectedVersion+1:varint columns:bytes outcome probe?
 * resolved     = write resolutionDelay:varint
 * audit row    = auditId:varint version:varint digest:8
 * </pre>
 */
final class EntryEncoder {
  /** The send time of an entry that is not a call. */
  static final long NO_TIME = Long.MIN_VALUE;

  static final int LOAD = 1;
  static final int READ = 2;
  static final int REFUSED_READ = 3;
  static final int WRITE = 4;
  static final int AUDIT_ROW = 5;
  static final int RESOLVED_WRITE = 6;
  static final Codec<Mutation.Kind> KIND_CODEC = Codecs.derive(Mutation.Kind.class);
  static final Codec<Outcome> OUTCOME_CODEC = Codecs.derive(Outcome.class);
  static final Codec<Event.Probe> PROBE_CODEC = Codecs.derive(Event.Probe.class);

  private final HistoryModel model;
  private final ByteWriter output = new ByteWriter();
  private final ByteWriter batch = new ByteWriter();

  EntryEncoder(HistoryModel model) {
    this.model = model;
  }

  void encodeLoad(Event.Load load) {
    ShapeModel shape = model.getShape(load.table(), load.shape());
    byte[] columns = shape.encodeColumns(load.columns());
    encodePrefix(LOAD, shape, load.key());
    output.writeVarLong(load.version() + 1);
    output.writeBytes(columns);
    finishEntry(load.key(), NO_TIME);
  }

  void encodeRead(Event.Read read) {
    validateInterval(read.sentMicros(), read.completedMicros());
    long digest = ShapeModel.computeDigest(read.columns(), output);
    encodePrefix(READ, model.getShape(read.table(), read.shape()), read.key());
    encodeCall(read.client(), read.sentMicros(), read.completedMicros());
    output.writeVarLong(read.version());
    output.writeFixedLong(digest);
    finishEntry(read.key(), read.sentMicros());
  }

  void encodeRefusedRead(Event.RefusedRead read) {
    validateInterval(read.sentMicros(), read.completedMicros());
    encodePrefix(REFUSED_READ, model.getShape(read.table(), read.shape()), read.key());
    encodeCall(read.client(), read.sentMicros(), read.completedMicros());
    output.writeVarLong(read.epoch());
    finishEntry(read.key(), read.sentMicros());
  }

  void encodeWrite(Event.Write write) {
    validateInterval(write.sentMicros(), write.completedMicros());
    if (write.intendedMicros() > write.sentMicros()) {
      throw new IllegalArgumentException(
          "intended time " + write.intendedMicros() + " is after send time " + write.sentMicros());
    }
    ShapeModel shape = model.getShape(write.table(), write.shape());
    Mutation mutation = write.mutation();
    if (mutation.kind() == Mutation.Kind.UPSERT) {
      throw new IllegalArgumentException("the checker does not model mutation kind UPSERT");
    }
    // A malformed request may name columns that the shape does not have.
    boolean malformed =
        write.outcome() instanceof Outcome.Refused refused
            && refused.code() == ErrorCode.BAD_REQUEST;
    byte[] columns = shape.encodeColumns(malformed ? Row.EMPTY : mutation.columns());
    long pauseEndMicros = write.intendedMicros() + write.pauseMicros();
    boolean resolved = pauseEndMicros < write.completedMicros();
    encodePrefix(resolved ? RESOLVED_WRITE : WRITE, shape, mutation.key());
    encodeCall(write.client(), write.sentMicros(), write.completedMicros());
    output.writeVarLong((write.frozen() ? EncodedEvent.Write.FROZEN : write.pauseMicros()) + 1);
    KIND_CODEC.write(output, mutation.kind());
    output.writeVarLong(mutation.expectedVersion() + 1);
    output.writeBytes(columns);
    OUTCOME_CODEC.write(output, write.outcome());
    output.writeBoolean(write.probe() != null);
    if (write.probe() != null) {
      PROBE_CODEC.write(output, write.probe());
    }
    if (resolved) {
      output.writeVarLong(write.completedMicros() - pauseEndMicros);
    }
    finishEntry(mutation.key(), write.sentMicros());
  }

  void encodeAuditRow(Event.AuditRow row) {
    long digest = ShapeModel.computeDigest(row.columns(), output);
    encodePrefix(AUDIT_ROW, model.getShape(row.table(), row.shape()), row.key());
    output.writeVarLong(row.auditId());
    output.writeVarLong(row.version());
    output.writeFixedLong(digest);
    finishEntry(row.key(), NO_TIME);
  }

  int getBatchBytes() {
    return batch.size();
  }

  byte[] takeBatch() {
    byte[] bytes = batch.toByteArray();
    batch.clear();
    return bytes;
  }

  static void validateInterval(long sentMicros, long completedMicros) {
    if (completedMicros < sentMicros) {
      throw new IllegalArgumentException(
          "completion time " + completedMicros + " is before send time " + sentMicros);
    }
  }

  private void encodePrefix(int type, ShapeModel shape, String key) {
    output.clear();
    output.writeByte(type);
    output.writeVarLong(shape.getId());
    output.writeString(key);
  }

  private void encodeCall(int client, long sentMicros, long completedMicros) {
    output.writeVarLong(client);
    output.writeVarLong(completedMicros - sentMicros);
  }

  private void finishEntry(String key, long sentMicros) {
    batch.writeByte(History.computePartition(key));
    batch.writeVarLong(sentMicros);
    batch.writeVarLong(output.size());
    batch.writeRaw(output.getBuffer(), 0, output.size());
  }
}
