package io.twoshape.postgres.ddl;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** A table as the stream has described it, in version 1 of pgoutput's protocol. */
record RelationMessage(String schemaName, String tableName, List<String> columnNames) {
  static RelationMessage parseMessage(byte[] message) {
    ByteBuffer buffer = ByteBuffer.wrap(message);
    skipBytes(buffer, 1 + Integer.BYTES); // The message's type and the table's id.
    String schemaName = readString(buffer);
    String tableName = readString(buffer);
    skipBytes(buffer, 1); // The replica identity.
    List<String> columnNames = new ArrayList<>();
    for (int count = buffer.getShort(); count > 0; count--) {
      skipBytes(buffer, 1); // The flags.
      columnNames.add(readString(buffer));
      skipBytes(buffer, 2 * Integer.BYTES); // The type and its modifier.
    }
    return new RelationMessage(schemaName, tableName, List.copyOf(columnNames));
  }

  private static void skipBytes(ByteBuffer buffer, int count) {
    buffer.position(buffer.position() + count);
  }

  private static String readString(ByteBuffer buffer) {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    for (byte next = buffer.get(); next != 0; next = buffer.get()) {
      text.write(next);
    }
    return text.toString(StandardCharsets.UTF_8);
  }
}
