package io.twoshape.core.driver;

import java.util.Locale;

/** Formats disk and transfer sizes for operators. */
public final class ByteSizes {
  private ByteSizes() {}

  public static String formatBytes(double bytes) {
    int exponent = Math.max(1, Math.min(4, (int) (Math.log10(bytes) / 3)));
    return String.format(
        Locale.ROOT, "%.1f %cB", bytes / Math.pow(1000, exponent), "kMGT".charAt(exponent - 1));
  }
}
