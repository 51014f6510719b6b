package io.twoshape.checker.format;

import io.twoshape.checker.model.HistoryModel;
import io.twoshape.checker.model.ShapeModel;
import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.MalformedDataException;
import java.util.function.BiConsumer;

/** Decodes one block of a {@link BlockAssembler}. */
final class BlockDecoder {
  private final HistoryModel model;
  private final ByteReader input;
  private final long clockErrorMicros;
  private long sentMicros;

  BlockDecoder(HistoryModel model, byte[] block, long clockErrorMicros) {
    this.model = model;
    this.input = new ByteReader(block);
    this.clockErrorMicros = clockErrorMicros;
  }

  void decodeEntries(BiConsumer<String, EncodedEvent> consumer) {
    while (input.hasRemaining()) {
      long zigzag = input.readVarLong();
      sentMicros += (zigzag >>> 1) ^ -(zigzag & 1);
      int type = input.readByte();
      ShapeModel shape = model.getShape(input.readVarInt());
      String key = input.readString();
      consumer.accept(
          key,
          switch (type) {
            case EntryEncoder.LOAD ->
                new EncodedEvent.Load(shape, input.readVarLong() - 1, input.readBytes());
            case EntryEncoder.AUDIT_ROW ->
                new EncodedEvent.AuditRow(
                    shape, input.readVarInt(), input.readVarLong(), input.readFixedLong());
            default -> decodeCall(type, shape);
          });
    }
  }

  private EncodedEvent decodeCall(int type, ShapeModel shape) {
    int client = input.readVarInt();
    long sent = sentMicros - clockErrorMicros;
    long completed = sentMicros + input.readVarLong() + clockErrorMicros;
    return switch (type) {
      case EntryEncoder.READ ->
          new EncodedEvent.Observation(
              EncodedEvent.Observation.Source.READ,
              shape,
              client,
              sent,
              completed,
              input.readVarLong(),
              input.readFixedLong());
      case EntryEncoder.REFUSED_READ ->
          new EncodedEvent.RefusedRead(shape, client, sent, completed, input.readVarLong());
      case EntryEncoder.WRITE, EntryEncoder.RESOLVED_WRITE ->
          new EncodedEvent.Write(
              shape,
              client,
              sent,
              completed,
              input.readVarLong() - 1,
              EntryEncoder.KIND_CODEC.read(input),
              input.readVarLong() - 1,
              input.readBytes(),
              EntryEncoder.OUTCOME_CODEC.read(input),
              input.readBoolean() ? EntryEncoder.PROBE_CODEC.read(input) : null,
              type == EntryEncoder.RESOLVED_WRITE ? input.readVarLong() : 0);
      default -> throw new MalformedDataException("unknown entry type " + type);
    };
  }
}
