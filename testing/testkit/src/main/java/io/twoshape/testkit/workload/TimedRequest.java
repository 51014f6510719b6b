package io.twoshape.testkit.workload;

import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.measure.RunClock;

/**
 * A request that is sent as it is created. Times are those of {@link RunClock}. Subclasses are also
 * their own listeners, which saves an allocation per request.
 */
abstract class TimedRequest {
  final int clientIndex;
  final String shape;
  final long intendedMicros;
  final long sentMicros = RunClock.readMicros();

  TimedRequest(int clientIndex, boolean newShape, long intendedMicros) {
    this.clientIndex = clientIndex;
    shape = newShape ? ShipmentGenerator.NEW_SHAPE : ShipmentGenerator.OLD_SHAPE;
    this.intendedMicros = intendedMicros;
  }
}
