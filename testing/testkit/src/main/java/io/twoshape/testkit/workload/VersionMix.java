package io.twoshape.testkit.workload;

import io.twoshape.testkit.scenario.Action;
import java.util.concurrent.TimeUnit;

/** The share of clients that run the new version, which moves linearly during a roll-out. */
record VersionMix(double startShare, double endShare, long startMicros, long durationMicros) {
  static final VersionMix ALL_OLD = new VersionMix(0, 0, 0, 0);

  VersionMix startRollOut(Action.RollOut rollOut, long nowMicros) {
    return new VersionMix(
        computeShare(nowMicros),
        rollOut.share(),
        nowMicros,
        TimeUnit.MICROSECONDS.convert(rollOut.duration()));
  }

  /** Clients upgrade in the order of their indexes, and downgrade in the reverse order. */
  boolean isNewVersion(int clientIndex, int clientCount, long nowMicros) {
    return clientIndex + 0.5 < computeShare(nowMicros) * clientCount;
  }

  private double computeShare(long nowMicros) {
    long elapsedMicros = Math.max(0, nowMicros - startMicros);
    return elapsedMicros >= durationMicros
        ? endShare
        : startShare + (endShare - startShare) * elapsedMicros / durationMicros;
  }
}
