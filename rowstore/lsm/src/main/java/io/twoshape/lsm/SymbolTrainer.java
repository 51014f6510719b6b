package io.twoshape.lsm;

import static io.twoshape.lsm.SymbolTable.GROUPS_CODE;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.lsm.SymbolTable.Symbol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the symbols and the alphabet for a sample of values. As in FSST (Boncz, Neumann and Leis,
 * 2020), each round encodes the sample, and keeps the symbols and the concatenations of adjacent
 * symbols that cover the most bytes. One instance is one round.
 */
final class SymbolTrainer {
  private static final int ROUND_COUNT = 6;

  /** Groups hide their text from the counts, so the symbols get a head start. */
  private static final int FIRST_ROUND_WITH_GROUPS = 3;

  /** A byte counts toward the alphabet after this many bytes that are in no longer symbol. */
  private static final int UNMATCHED_BYTES_MIN = 4;

  private static final int OCCURRENCE_COUNT_MIN = 3;

  /** A token is a byte, or this plus the code of a longer symbol. */
  private static final int FIRST_SYMBOL_TOKEN = 256;

  private static final int TOKEN_LIMIT = 512;

  private final SymbolEncoder encoder;
  private final int[] tokenCounts = new int[TOKEN_LIMIT];
  private final int[] letterCounts = new int[256];
  private final int[] tokenPairs;
  private int pairCount;
  private int previousToken;
  private int unmatchedBytes;

  private SymbolTrainer(SymbolEncoder encoder, List<ByteSlice> sample) {
    this.encoder = encoder;
    tokenPairs = new int[sample.stream().mapToInt(ByteSlice::getLength).sum()];
    sample.forEach(this::countTokens);
  }

  static SymbolEncoder trainEncoder(List<ByteSlice> sample) {
    SymbolEncoder encoder = new SymbolEncoder(List.of(), new byte[0]);
    for (int round = 1; round <= ROUND_COUNT; round++) {
      SymbolTrainer trainer = new SymbolTrainer(encoder, sample);
      encoder =
          new SymbolEncoder(
              trainer.rankSymbols(round < ROUND_COUNT),
              round + 1 < FIRST_ROUND_WITH_GROUPS ? new byte[0] : trainer.selectAlphabet());
    }
    return encoder;
  }

  private void countTokens(ByteSlice value) {
    byte[] codes = new byte[SymbolEncoder.computeTargetBytes(value.getLength())];
    int size = encoder.encodeValue(value, codes);
    int offset = value.getOffset();
    previousToken = -1;
    unmatchedBytes = 0;
    for (int index = 0; index < size; ) {
      int code = codes[index++] & 0xff;
      if (code < GROUPS_CODE) {
        Symbol symbol = encoder.getSymbols().get(code);
        countToken(symbol.length() == 1 ? (int) symbol.word() : FIRST_SYMBOL_TOKEN + code);
        offset += symbol.length();
      } else if (code > GROUPS_CODE) {
        for (int end = offset + code - GROUPS_CODE; offset < end; offset++) {
          countToken(codes[index++] & 0xff);
        }
      } else {
        int groupCount = codes[index] & 0xff;
        for (int end = offset + groupCount * Long.BYTES; offset < end; offset++) {
          letterCounts[value.getArray()[offset] & 0xff]++;
        }
        index += 1 + groupCount * SymbolTable.ENCODED_GROUP_BYTES;
        previousToken = -1;
      }
    }
  }

  private void countToken(int token) {
    tokenCounts[token]++;
    if (previousToken >= 0) {
      tokenPairs[pairCount++] = previousToken * TOKEN_LIMIT + token;
    }
    previousToken = token;
    if (token >= FIRST_SYMBOL_TOKEN) {
      unmatchedBytes = 0;
    } else if (unmatchedBytes++ >= UNMATCHED_BYTES_MIN) {
      letterCounts[token]++;
    }
  }

  private List<Symbol> rankSymbols(boolean concatenating) {
    Map<Symbol, Integer> gains = new LinkedHashMap<>();
    for (int token = 0; token < TOKEN_LIMIT; token++) {
      if (tokenCounts[token] > 0) {
        Symbol symbol = getSymbol(token);
        // A byte without a symbol takes two.
        gains.put(symbol, tokenCounts[token] * Math.max(2, symbol.length()));
      }
    }
    if (concatenating) {
      addConcatenations(gains);
    }
    List<Symbol> candidates = List.copyOf(gains.keySet());
    List<Symbol> ranked = new ArrayList<>();
    for (int index : rankIndexes(gains.values().stream().mapToInt(gain -> gain).toArray())) {
      ranked.add(candidates.get(index));
    }
    return ranked;
  }

  private void addConcatenations(Map<Symbol, Integer> gains) {
    Arrays.sort(tokenPairs, 0, pairCount);
    int start = 0;
    for (int end = 1; end <= pairCount; end++) {
      int pair = tokenPairs[start];
      if (end == pairCount || tokenPairs[end] != pair) {
        if (end - start >= OCCURRENCE_COUNT_MIN) {
          Symbol joined = getSymbol(pair / TOKEN_LIMIT).concatenate(getSymbol(pair % TOKEN_LIMIT));
          gains.merge(joined, (end - start) * joined.length(), Integer::sum);
        }
        start = end;
      }
    }
  }

  private byte[] selectAlphabet() {
    int[] letters = rankIndexes(letterCounts);
    byte[] alphabet = new byte[Math.min(letters.length, SymbolTable.ALPHABET_SIZE)];
    for (int index = 0; index < alphabet.length; index++) {
      alphabet[index] = (byte) letters[index];
    }
    return alphabet;
  }

  private Symbol getSymbol(int token) {
    return token < FIRST_SYMBOL_TOKEN
        ? new Symbol(token, 1)
        : encoder.getSymbols().get(token - FIRST_SYMBOL_TOKEN);
  }

  /** Returns the indexes of the positive {@code scores}, highest score first. */
  private static int[] rankIndexes(int[] scores) {
    long[] entries = new long[scores.length];
    int count = 0;
    for (int index = 0; index < scores.length; index++) {
      if (scores[index] > 0) {
        entries[count++] = ((long) -scores[index] << Integer.SIZE) | index;
      }
    }
    Arrays.sort(entries, 0, count);
    int[] indexes = new int[count];
    Arrays.setAll(indexes, rank -> (int) entries[rank]);
    return indexes;
  }
}
