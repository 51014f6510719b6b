package io.twoshape.checker;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Generates linearizable histories of one row by running operations in order and then blurring
 * their times.
 */
final class RandomHistory {
  private static final int STEP_MICROS = 10;

  private final RandomGenerator random;
  private final String key;
  private final int valueCount;
  private final double unansweredFraction;
  private @Nullable ReferenceRow row;
  private long position;
  private long nowMicros = 1000;

  RandomHistory(RandomGenerator random, String key, int valueCount, double unansweredFraction) {
    this.random = random;
    this.key = key;
    this.valueCount = valueCount;
    this.unansweredFraction = unansweredFraction;
  }

  List<Event> generateEvents(int count) {
    List<Event> events =
        Stream.generate(this::generateEvent)
            .limit(count)
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(events, random);
    return events;
  }

  /**
   * Returns consecutive unanswered writes, of which the first and last {@code appliedCount} apply.
   */
  List<Event> generateOutage(int writeCount, int appliedCount) {
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < writeCount; index++) {
      nowMicros += STEP_MICROS;
      String shape = random.nextBoolean() ? "v1" : "v2";
      Mutation mutation = generateMutation(shape);
      if (index < appliedCount || index >= writeCount - appliedCount) {
        var _ = executeMutation(shape, mutation);
      }
      events.add(createUnansweredWrite(nowMicros, shape, mutation));
    }
    return events;
  }

  /** Returns {@code event} with another time, version, value or outcome. */
  Event corruptEvent(Event event) {
    int choice = random.nextInt(3);
    long shift = choice == 0 ? random.nextInt(-40, 40) : 0;
    if (event instanceof Event.Read read) {
      return new Event.Read(
          0,
          read.sentMicros() + shift,
          read.completedMicros() + shift,
          "people",
          read.shape(),
          key,
          choice == 1 ? random.nextLong(position + 2) : read.version(),
          choice == 2 ? generateRow(read.shape()) : read.columns());
    }
    Event.Write write = (Event.Write) event;
    Outcome outcome = write.outcome();
    if (choice == 1) {
      outcome =
          random.nextBoolean()
              ? new Outcome.Refused(ErrorCode.UNAVAILABLE)
              : new Outcome.Acknowledged(1 + random.nextLong(position + 2), 1, Site.A);
    }
    return new Event.Write(
        0,
        write.sentMicros() + shift,
        write.completedMicros() + shift,
        "people",
        write.shape(),
        choice == 2 ? generateMutation(write.shape()) : write.mutation(),
        outcome);
  }

  private Event generateEvent() {
    nowMicros += STEP_MICROS;
    long sent = nowMicros - random.nextInt(2 * STEP_MICROS);
    long completed = nowMicros + random.nextInt(2 * STEP_MICROS);
    String shape = random.nextBoolean() ? "v1" : "v2";
    if (random.nextBoolean()) {
      return new Event.Read(
          0,
          sent,
          completed,
          "people",
          shape,
          key,
          getVersion(),
          row == null ? Row.EMPTY : row.getRow(shape));
    }
    Mutation mutation = generateMutation(shape);
    if (random.nextDouble() >= unansweredFraction) {
      return new Event.Write(
          0, sent, completed, "people", shape, mutation, executeMutation(shape, mutation));
    }
    if (random.nextInt(3) > 0) {
      var _ = executeMutation(shape, mutation);
    }
    // The client may have given up well before the write applied.
    return createUnansweredWrite(sent - random.nextInt(6 * STEP_MICROS), shape, mutation);
  }

  private static Event createUnansweredWrite(long sentMicros, String shape, Mutation mutation) {
    return new Event.Write(
        0, sentMicros, sentMicros + 1, "people", shape, mutation, new Outcome.Unanswered());
  }

  private Outcome executeMutation(String shape, Mutation mutation) {
    Outcome refusal = ReferenceRow.findRefusal(getVersion(), mutation);
    if (refusal != null) {
      return refusal;
    }
    row = ReferenceRow.applyMutation(row, shape, mutation);
    position += 1 + random.nextInt(2);
    return new Outcome.Acknowledged(position, 1, Site.A);
  }

  private Mutation generateMutation(String shape) {
    long expectedVersion =
        switch (random.nextInt(8)) {
          case 0 -> getVersion();
          case 1 -> Math.max(0, position - random.nextInt(3));
          default -> Mutation.ANY_VERSION;
        };
    return switch (random.nextInt(5)) {
      case 0 -> new Mutation(Mutation.Kind.DELETE, key, Row.EMPTY, expectedVersion);
      case 1, 2 -> new Mutation(Mutation.Kind.PUT, key, generateRow(shape), expectedVersion);
      default -> new Mutation(Mutation.Kind.PATCH, key, generateRow(shape), expectedVersion);
    };
  }

  private Row generateRow(String shape) {
    Row.Builder columns = Row.builder();
    for (String name :
        shape.equals("v1") ? List.of("first", "last", "status") : List.of("name", "status")) {
      if (random.nextBoolean()) {
        int value = random.nextInt(valueCount);
        columns.set(name, value == 0 ? null : "x".repeat(value % 2) + " " + value);
      }
    }
    return columns.build();
  }

  private long getVersion() {
    return row == null ? Mutation.ABSENT : position;
  }
}
