package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Submission;
import org.junit.jupiter.api.Test;

class CertificateScheduleTest extends ScriptedCluster {
  @Test
  void cutoverWaitsForTheCertificatesOfItsTargetOnly() {
    advanceTo(Phase.READ_FLIP);
    SimNode target = getStoreNodes(Site.B).getFirst();
    getStoreNodes(Site.A).getFirst().findStore().setCertificateExpiryMillis(0);
    target.findStore().setCertificateExpiryMillis(0);
    runMillis(2000);

    Submission cutover = submitAdvance(Phase.SITE_CUTOVER);
    runMillis(10_000);
    assertThat(cutover.getLastResult())
        .asString()
        .contains("certificates of nodes [" + target.getId() + "] have expired");
    target.findStore().setCertificateExpiryMillis(Long.MAX_VALUE);
    harness.awaitSuccess(cutover);
  }
}
