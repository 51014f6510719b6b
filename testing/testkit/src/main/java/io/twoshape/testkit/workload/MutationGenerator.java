package io.twoshape.testkit.workload;

import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.testkit.data.AddressGenerator;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.scenario.LoadProfile;
import io.twoshape.testkit.scenario.LoadProfile.WriteKind;
import java.util.EnumMap;
import java.util.random.RandomGenerator;
import org.apache.commons.rng.sampling.DiscreteProbabilityCollectionSampler;
import org.apache.commons.rng.sampling.ObjectSampler;
import org.jspecify.annotations.Nullable;

/** Draws the writes of old-version and new-version app servers. It is not thread-safe. */
final class MutationGenerator {
  private final KeySpace keys;
  private final KeyChooser keyChooser;
  private final ShipmentGenerator rows;
  private final RandomGenerator random;
  private final ObjectSampler<WriteKind> kinds;

  MutationGenerator(
      LoadProfile profile,
      KeySpace keys,
      KeyChooser keyChooser,
      ShipmentGenerator rows,
      RandomGenerator random) {
    this.keys = keys;
    this.keyChooser = keyChooser;
    this.rows = rows;
    this.random = random;
    kinds =
        new DiscreteProbabilityCollectionSampler<>(
            random::nextLong, new EnumMap<>(profile.writeWeights()));
  }

  /**
   * Returns the next write.
   *
   * @param lastRead the row that the app server last read in this shape, which a compare-and-set
   *     saves back
   */
  Mutation generateMutation(boolean newShape, @Nullable VersionedRow lastRead, long elapsedMicros) {
    return switch (kinds.sample()) {
      case INSERT ->
          new Mutation(
              Mutation.Kind.PUT, keys.allocateKey(), generateRow(newShape), Mutation.ABSENT);
      case WHOLE_ROW ->
          createUnconditional(Mutation.Kind.PUT, generateRow(newShape), elapsedMicros);
      case WHOLE_ADDRESS -> generateAddressPatch(newShape, elapsedMicros);
      // In the old shape, the whole address is the only field.
      case ADDRESS_FIELD ->
          newShape
              ? createUnconditional(
                  Mutation.Kind.PATCH,
                  Row.of("unit", AddressGenerator.generateUnit(random)),
                  elapsedMicros)
              : generateAddressPatch(false, elapsedMicros);
      case STATUS -> generateStatusPatch(elapsedMicros);
      case COMPARE_AND_SET ->
          lastRead == null
              ? generateStatusPatch(elapsedMicros)
              : new Mutation(
                  Mutation.Kind.PUT,
                  lastRead.key(),
                  lastRead.columns().toBuilder()
                      .setAll(ShipmentGenerator.generateStatusColumn(random))
                      .build(),
                  lastRead.version());
      case DELETE -> createUnconditional(Mutation.Kind.DELETE, Row.EMPTY, elapsedMicros);
    };
  }

  /**
   * Returns the write of a transaction, which is never a delete. Its key is new or uniform: the
   * transaction holds the row's lock for two round trips, which a hot row could not sustain.
   */
  Mutation generateTransactionalMutation(boolean newShape, long elapsedMicros) {
    Mutation drawn = generateMutation(newShape, null, elapsedMicros);
    if (drawn.expectedVersion() == Mutation.ABSENT) {
      return drawn;
    }
    Mutation write =
        drawn.kind() == Mutation.Kind.DELETE ? generateStatusPatch(elapsedMicros) : drawn;
    return new Mutation(
        write.kind(), keyChooser.chooseUniformKey(), write.columns(), Mutation.ANY_VERSION);
  }

  Mutation generateAddressPatch(boolean newShape, long elapsedMicros) {
    Row columns =
        newShape
            ? AddressGenerator.generateStructured(random).addTo(Row.builder()).build()
            : Row.of("address", rows.generateAddressText(random));
    return createUnconditional(Mutation.Kind.PATCH, columns, elapsedMicros);
  }

  private Mutation generateStatusPatch(long elapsedMicros) {
    return createUnconditional(
        Mutation.Kind.PATCH, ShipmentGenerator.generateStatusColumn(random), elapsedMicros);
  }

  private Row generateRow(boolean newShape) {
    return newShape ? rows.generateNewShapeRow(random) : rows.generateOldShapeRow(random);
  }

  private Mutation createUnconditional(Mutation.Kind kind, Row columns, long elapsedMicros) {
    return new Mutation(kind, keyChooser.chooseKey(elapsedMicros), columns, Mutation.ANY_VERSION);
  }
}
