package io.twoshape.simruntime;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Searches a file for text, also in the compressed values of a run file. It follows
 * docs/internals/storage-formats.md and shares no code with the engine. It decodes from every
 * offset with every symbol table in the file, so it also finds bytes that no run list names.
 */
public final class StoredText {
  private record Table(String alphabet, List<String> symbols) {}

  private static final String MAGIC = "2SYM";
  private static final int GROUPS_CODE = 247;

  private final String content;

  private StoredText(String content) {
    this.content = content;
  }

  /** Returns whether {@code file} holds {@code text} as Latin-1 bytes. */
  public static boolean contains(byte[] file, String text) {
    StoredText stored = new StoredText(new String(file, StandardCharsets.ISO_8859_1));
    return stored.content.contains(text)
        || stored.findTables().stream().anyMatch(table -> stored.containsEncoded(table, text));
  }

  private Set<Table> findTables() {
    Set<Table> tables = new HashSet<>();
    for (int start = content.indexOf(MAGIC);
        start >= 0;
        start = content.indexOf(MAGIC, start + 1)) {
      String alphabet = readString(start + MAGIC.length());
      int offset = start + MAGIC.length() + 1 + alphabet.length();
      // The count is a varint below 256, so its first byte is its value.
      int symbolCount = readByte(offset);
      offset += symbolCount < 128 ? 1 : 2;
      List<String> symbols = new ArrayList<>();
      while (symbols.size() < symbolCount) {
        String symbol = readString(offset);
        symbols.add(symbol);
        offset += 1 + symbol.length();
      }
      tables.add(new Table(alphabet + "\0".repeat(64), symbols));
    }
    return tables;
  }

  private boolean containsEncoded(Table table, String text) {
    StringBuilder decoded = new StringBuilder();
    String firstCharacter = text.substring(0, 1);
    for (int start = 0; start < content.length(); start++) {
      decoded.setLength(0);
      int offset = decodeCode(table, start, decoded);
      int lengthMax = decoded.indexOf(firstCharacter) < 0 ? 0 : decoded.length() + text.length();
      while (decoded.length() < lengthMax && offset < content.length()) {
        offset = decodeCode(table, offset, decoded);
      }
      if (decoded.indexOf(text) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns the offset of the next code. */
  private int decodeCode(Table table, int offset, StringBuilder decoded) {
    int code = readByte(offset);
    if (code < GROUPS_CODE) {
      decoded.append(code < table.symbols.size() ? table.symbols.get(code) : "\0");
      return offset + 1;
    }
    if (code > GROUPS_CODE) {
      decoded.append(readRange(offset + 1, code - GROUPS_CODE));
      return offset + 1 + code - GROUPS_CODE;
    }
    int byteCount = readByte(offset + 1) * 6;
    for (int bit = 0; bit < byteCount * Byte.SIZE; bit += 6) {
      int index = offset + 2 + bit / Byte.SIZE;
      int bits = readByte(index) | (readByte(index + 1) << Byte.SIZE);
      decoded.append(table.alphabet.charAt((bits >>> (bit % Byte.SIZE)) & 63));
    }
    return offset + 2 + byteCount;
  }

  private String readString(int offset) {
    return readRange(offset + 1, readByte(offset));
  }

  private String readRange(int offset, int length) {
    return content.substring(
        Math.min(offset, content.length()), Math.min(offset + length, content.length()));
  }

  private int readByte(int offset) {
    return offset < content.length() ? content.charAt(offset) : 0;
  }
}
