package io.twoshape.testkit.measure;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.IntCountsHistogram;

/** A latency histogram for each second of intended send time. It is not thread-safe. */
public final class LatencySeries {
  private static final int SIGNIFICANT_DIGITS = 2;

  private final List<IntCountsHistogram> histograms = new ArrayList<>();

  /** Records a request that was due {@code intendedMicros} after the start of the load. */
  public void recordLatency(long intendedMicros, long latencyMicros) {
    getHistogram((int) (intendedMicros / 1_000_000)).recordValue(Math.max(0, latencyMicros));
  }

  /** Summarizes the requests of {@code interval}, whose bounds are rounded to whole seconds. */
  public LatencySummary summarize(Interval interval) {
    Histogram sum = new Histogram(SIGNIFICANT_DIGITS);
    long end = Math.min(histograms.size(), Math.round(interval.endSeconds()));
    for (int second = (int) Math.max(0, Math.round(interval.startSeconds()));
        second < end;
        second++) {
      sum.add(histograms.get(second));
    }
    return new LatencySummary(
        sum.getTotalCount(),
        sum.getValueAtPercentile(50) / 1e3,
        sum.getValueAtPercentile(90) / 1e3,
        sum.getValueAtPercentile(99) / 1e3,
        sum.getMaxValue() / 1e3);
  }

  public LatencySummary summarizeAll() {
    return summarize(new Interval(0, histograms.size()));
  }

  void addAll(LatencySeries other) {
    for (int second = 0; second < other.histograms.size(); second++) {
      getHistogram(second).add(other.histograms.get(second));
    }
  }

  @JsonValue
  List<byte[]> encodeHistograms() {
    List<byte[]> encoded = new ArrayList<>();
    for (IntCountsHistogram histogram : histograms) {
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      int length = histogram.encodeIntoCompressedByteBuffer(buffer);
      encoded.add(Arrays.copyOf(buffer.array(), length));
    }
    return encoded;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static LatencySeries decodeHistograms(List<byte[]> encoded) throws DataFormatException {
    LatencySeries series = new LatencySeries();
    for (int second = 0; second < encoded.size(); second++) {
      series
          .getHistogram(second)
          .add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded.get(second)), 0));
    }
    return series;
  }

  private IntCountsHistogram getHistogram(int second) {
    while (histograms.size() <= second) {
      histograms.add(new IntCountsHistogram(SIGNIFICANT_DIGITS));
    }
    return histograms.get(second);
  }
}
