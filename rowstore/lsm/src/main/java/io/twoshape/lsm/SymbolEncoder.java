package io.twoshape.lsm;

import static io.twoshape.lsm.SymbolTable.ENCODED_GROUP_BYTES;
import static io.twoshape.lsm.SymbolTable.GROUPS_CODE;
import static io.twoshape.lsm.SymbolTable.WORD;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.lsm.SymbolTable.Symbol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Compresses values for a {@link SymbolTable}, by greedy matching. It is immutable. */
final class SymbolEncoder {
  private static final int SLOT_BITS = 10;
  private static final int HASHED_BYTES = 3;
  private static final int LITERAL_CODE = GROUPS_CODE + 1;
  private static final int GROUP_COUNT_MAX = 255;

  /** After this many codes of one byte each, the text is unlikely to contain symbols. */
  private static final int UNMATCHED_BYTES_BEFORE_GROUPS = 10;

  private final List<Symbol> symbols = new ArrayList<>();
  private final byte[] serializedTable;

  // A match is | first two bytes, in pairMatches only: 16 | length: 8 | code: 8 |, or 0 for none.
  private final int[] byteMatches = new int[256];
  private final int[] pairMatches = new int[1 << SLOT_BITS];
  private final int[] longMatches = new int[1 << SLOT_BITS];
  private final long[] longWords = new long[1 << SLOT_BITS];

  /** -1 for a byte that is not in the alphabet. */
  private final byte[] alphabetIndexes = new byte[256];

  /** Takes the first {@code candidates} whose hash slots are free, until no code is left. */
  SymbolEncoder(List<Symbol> candidates, byte[] alphabet) {
    Arrays.fill(byteMatches, (1 << Byte.SIZE) | LITERAL_CODE);
    // Zero bytes hash to slot 0, and must not match it while it is empty.
    pairMatches[0] = 1 << Short.SIZE;
    longWords[0] = 1;
    for (int index = 0; index < candidates.size() && symbols.size() < GROUPS_CODE; index++) {
      addSymbol(candidates.get(index));
    }
    Arrays.fill(alphabetIndexes, (byte) -1);
    for (int index = 0; index < alphabet.length; index++) {
      alphabetIndexes[alphabet[index] & 0xff] = (byte) index;
    }
    serializedTable = SymbolTable.serialize(symbols, alphabet);
  }

  /** Returns the size that {@link #encodeValue} requires of its target. */
  static int computeTargetBytes(int valueLength) {
    return 2 * valueLength + Long.BYTES;
  }

  List<Symbol> getSymbols() {
    return symbols;
  }

  byte[] getSerializedTable() {
    return serializedTable;
  }

  /** Encodes {@code value} into the start of {@code target}, and returns the encoded size. */
  int encodeValue(ByteSlice value, byte[] target) {
    byte[] source = value.getArray();
    int offset = value.getOffset();
    int end = offset + value.getLength();
    int size = 0;
    int unmatchedBytes = 0;
    int literalStart = 0;
    int literalEnd = -1;
    while (offset < end) {
      if (unmatchedBytes == UNMATCHED_BYTES_BEFORE_GROUPS) {
        unmatchedBytes = 0;
        int groupCount = packGroups(source, offset, end, target, size + 2);
        if (groupCount > 1) {
          target[size] = (byte) GROUPS_CODE;
          target[size + 1] = (byte) groupCount;
          size += 2 + groupCount * ENCODED_GROUP_BYTES;
          offset += groupCount * Long.BYTES;
          continue;
        }
      }
      long word = SymbolTable.readWord(source, offset);
      int match = findMatch(word);
      if (getLength(match) > end - offset) {
        match = byteMatches[(int) word & 0xff];
      }
      if ((match & 0xff) != LITERAL_CODE) {
        target[size++] = (byte) match;
      } else {
        if (size != literalEnd || size - literalStart > Long.BYTES) {
          literalStart = size++;
        }
        target[literalStart] = (byte) (GROUPS_CODE + size - literalStart);
        target[size++] = (byte) word;
        literalEnd = size;
      }
      offset += getLength(match);
      unmatchedBytes = (unmatchedBytes + 1) & ((getLength(match) - 2) >> 31);
    }
    return size;
  }

  private void addSymbol(Symbol symbol) {
    int match = (symbol.length() << Byte.SIZE) | symbols.size();
    int slot = computeSlot(symbol.word(), Math.min(symbol.length(), HASHED_BYTES));
    if (symbol.length() == 1) {
      byteMatches[(int) symbol.word()] = match;
    } else if (symbol.length() == 2 && getLength(pairMatches[slot]) == 0) {
      pairMatches[slot] = ((int) symbol.word() << Short.SIZE) | match;
    } else if (symbol.length() > 2 && longMatches[slot] == 0) {
      longMatches[slot] = match;
      longWords[slot] = symbol.word();
    } else {
      return;
    }
    symbols.add(symbol);
  }

  /** Has no branch, since none could be predicted. */
  private int findMatch(long word) {
    int pair = pairMatches[computeSlot(word, 2)];
    int shortMatch =
        selectIfZero((pair >>> Short.SIZE) ^ (word & 0xffff), pair, byteMatches[(int) word & 0xff]);
    int slot = computeSlot(word, HASHED_BYTES);
    return selectIfZero(computeMismatch(word, slot), longMatches[slot], shortMatch);
  }

  /** Returns 0 if {@code word} starts with the symbol in {@code slot}. */
  private long computeMismatch(long word, int slot) {
    return (word ^ longWords[slot]) << -(getLength(longMatches[slot]) * Byte.SIZE);
  }

  /** Packs groups until one starts with a symbol or leaves the alphabet. Returns their count. */
  private int packGroups(byte[] source, int offset, int end, byte[] target, int targetOffset) {
    int groupCountMax = Math.min(GROUP_COUNT_MAX, (end - offset) / Long.BYTES);
    for (int group = 0; group < groupCountMax; group++) {
      long word = (long) WORD.get(source, offset + group * Long.BYTES);
      long indexes = 0;
      for (int index = 0; index < Long.BYTES; index++) {
        long letter = alphabetIndexes[(int) (word >>> (index * Byte.SIZE)) & 0xff];
        indexes |= letter << (index * SymbolTable.INDEX_BITS);
      }
      if (indexes < 0 || computeMismatch(word, computeSlot(word, HASHED_BYTES)) == 0) {
        return group;
      }
      WORD.set(target, targetOffset + group * ENCODED_GROUP_BYTES, indexes);
    }
    return groupCountMax;
  }

  private static int selectIfZero(long condition, int ifZero, int otherwise) {
    int nonzeroMask = (int) ((condition | -condition) >> 63);
    return ifZero ^ ((ifZero ^ otherwise) & nonzeroMask);
  }

  private static int getLength(int match) {
    return (match >>> Byte.SIZE) & 0xff;
  }

  private static int computeSlot(long word, int byteCount) {
    // The shifted factor discards the other bytes.
    int factor = 0x9e3779b1 << (Integer.SIZE - byteCount * Byte.SIZE);
    return ((int) word * factor) >>> (Integer.SIZE - SLOT_BITS);
  }
}
