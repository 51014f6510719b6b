package io.twoshape.core.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PromotionsTest {
  private static final Epoch FIRST =
      new Epoch(9, Phase.READ_FLIP, Site.A, 0, false, true, Phase.READ_FLIP, List.of());

  @Test
  void numbersRiseAndStayExactInJsonThroughTheLastPromotion() {
    SplittableRandom random = new SplittableRandom(1);
    Epoch epoch = FIRST;
    for (int count = 0; count < Promotions.ID_MAX / 2; count++) {
      Site site = random.nextBoolean() ? Site.A : Site.B;
      Epoch promoted = promoteSite(epoch, site);

      assertThat(promoted.primarySite()).isEqualTo(site);
      assertThat(promoted.number()).isGreaterThan(epoch.number()).isLessThan(Integer.MAX_VALUE);
      assertThat(promoted.promotions().containsAll(epoch.promotions())).isTrue();
      epoch = promoted;
    }

    assertThat(epoch.promotions().getLastId()).isLessThanOrEqualTo(Promotions.ID_MAX);
    assertThat(Promotions.computeFirstVersion(Promotions.ID_MAX + 1)).isLessThanOrEqualTo(1L << 53);
  }

  @Test
  void sitesThatArePromotedIndependentlyShareNoNumberAndConflict() {
    Epoch atA = promoteSite(FIRST, Site.A);
    Epoch atB = promoteSite(FIRST, Site.B);

    assertThat(atA.number()).isNotEqualTo(atB.number());
    assertThat(atA.promotions().containsAll(atB.promotions())).isFalse();
    assertThat(atB.promotions().containsAll(atA.promotions())).isFalse();
  }

  @Test
  void sealEndsInThePhaseOfThePromotedSite() {
    Epoch seal = Transitions.findNextSeal(FIRST).orElseThrow();

    assertThat(promoteSite(seal, Site.A).phase()).isEqualTo(Phase.READ_FLIP);
    assertThat(promoteSite(seal, Site.B).phase()).isEqualTo(Phase.SITE_CUTOVER);
  }

  private static Epoch promoteSite(Epoch epoch, Site site) {
    return epoch.promoteSite(epoch.promotions().addId(epoch.promotions().computeNextId(site)));
  }
}
