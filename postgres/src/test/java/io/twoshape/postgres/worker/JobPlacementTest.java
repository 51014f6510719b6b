package io.twoshape.postgres.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class JobPlacementTest {
  private static final List<Integer> UNPLACED = Collections.nCopies(4, -1);

  @Test
  void jobsPreferThePrimarySiteAndThenFollowers() {
    assertThat(placeJobs(Map.of(1, Site.A, 2, Site.A, 3, Site.A, 4, Site.B), 1))
        .containsExactly(2, 3, 2, 3);
    assertThat(placeJobs(Map.of(1, Site.A, 4, Site.B), 1)).containsOnly(1);
    assertThat(placeJobs(Map.of(4, Site.B, 5, Site.B), 4)).containsOnly(5);
  }

  @Test
  void jobsStayOnAnsweringWorkersAndARebalanceIsEvenAndFinal() {
    Random random = new Random(1);
    List<Integer> ids = Collections.nCopies(13, -1);
    for (int round = 0; round < 1000; round++) {
      Map<Integer, Site> workers = new HashMap<>();
      random.ints(4, 1, 7).forEach(id -> workers.put(id, id <= 3 ? Site.A : Site.B));
      JobPlacement placement =
          new JobPlacement(workers, random.nextInt(1, 7), random.nextBoolean() ? Site.A : Site.B);

      List<Integer> repaired = placement.placeJobs(ids, false);
      assertThat(repaired).isSubsetOf(workers.keySet());
      for (int shard = 0; shard < ids.size(); shard++) {
        if (workers.containsKey(ids.get(shard))) {
          assertThat(repaired.get(shard)).isEqualTo(ids.get(shard));
        }
      }

      ids = placement.placeJobs(repaired, true);
      assertThat(placement.placeJobs(ids, true)).isEqualTo(ids);
      List<Integer> fresh = placement.placeJobs(Collections.nCopies(13, -1), true);
      assertThat(ids).isSubsetOf(fresh);
      assertThat(countBusiestJobs(ids)).isEqualTo(countBusiestJobs(fresh));
    }
  }

  private static int countBusiestJobs(List<Integer> ids) {
    return ids.stream().mapToInt(id -> Collections.frequency(ids, id)).max().orElseThrow();
  }

  private static List<Integer> placeJobs(Map<Integer, Site> workers, int leaderId) {
    return new JobPlacement(workers, leaderId, Site.A).placeJobs(UNPLACED, false);
  }
}
