package io.twoshape.raft.consensus;

import io.twoshape.raft.log.Configuration;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** Majority arithmetic over a list of voters. */
final class Quorum {
  private Quorum() {}

  static boolean hasQuorum(Configuration configuration, IntPredicate condition) {
    return findQuorumValue(configuration, voterId -> condition.test(voterId) ? 1 : 0) == 1;
  }

  /** Returns the highest value that a majority of every voter set has reached. */
  static long findQuorumValue(Configuration configuration, IntToLongFunction valueByVoter) {
    return configuration.isJoint()
        ? configuration.listVoterSets().stream()
            .mapToLong(voters -> findMajorityValue(voters, valueByVoter))
            .min()
            .orElseThrow()
        : findMajorityValue(configuration.getVoters(), valueByVoter);
  }

  static boolean hasMajorityOfAnySet(Configuration configuration, IntPredicate condition) {
    return configuration.listVoterSets().stream()
        .anyMatch(voters -> hasMajority(voters, condition));
  }

  static boolean hasMajority(List<Integer> voters, IntPredicate condition) {
    return findMajorityValue(voters, voterId -> condition.test(voterId) ? 1 : 0) == 1;
  }

  /** Returns the highest value that a majority has reached, or 0 if there are no voters. */
  static long findMajorityValue(List<Integer> voters, IntToLongFunction valueByVoter) {
    // This runs for every reply, and the usual group needs no array.
    if (voters.size() == 3) {
      long first = valueByVoter.applyAsLong(voters.get(0));
      long second = valueByVoter.applyAsLong(voters.get(1));
      return Math.clamp(
          valueByVoter.applyAsLong(voters.get(2)),
          Math.min(first, second),
          Math.max(first, second));
    }
    long[] values = new long[voters.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = valueByVoter.applyAsLong(voters.get(i));
    }
    Arrays.sort(values);
    return values.length == 0 ? 0 : values[(values.length - 1) / 2];
  }
}
