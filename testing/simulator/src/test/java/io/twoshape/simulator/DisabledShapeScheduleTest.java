package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.protocol.Result;
import java.util.List;
import org.junit.jupiter.api.Test;

class DisabledShapeScheduleTest extends ScriptedCluster {
  private static final String KEY = findKey(0);

  @Test
  void oldShapeIsRefusedAndThenShowsTheWritesThatItMissed() {
    startLoad();
    writeRow(createPut(KEY, "status", "before"));
    advanceTo(Phase.SITE_CUTOVER);
    harness.runCommand(new Command.DisableOldShape(true));

    Result read = harness.awaitCallback(onResult -> client.read("v1", KEY, onResult));
    assertThat(List.of(read, writeStatus("v1", "refused")))
        .allSatisfy(
            result ->
                assertThat(result)
                    .isInstanceOfSatisfying(
                        Result.Refused.class,
                        refused -> {
                          assertThat(refused.code()).isEqualTo(ErrorCode.SHAPE_RETIRED);
                          assertThat(refused.message()).contains("migrate enable-old-shape");
                        }));
    assertThat(readRow("v2", KEY).columns().get("status")).isEqualTo("before");
    assertThat(writeStatus("v2", "meanwhile")).isInstanceOf(Result.Written.class);
    runMillis(1000);

    harness.runCommand(new Command.EnableOldShape());
    assertThat(readRow("v1", KEY).columns().get("status")).isEqualTo("meanwhile");
    assertThat(writeStatus("v1", "after")).isInstanceOf(Result.Written.class);
  }

  @Test
  void rollbackFromADisabledShapeKeepsEveryWrite() {
    startLoad();
    advanceTo(Phase.SITE_CUTOVER);
    harness.runCommand(new Command.DisableOldShape(true));
    assertThat(writeStatus("v2", "meanwhile")).isInstanceOf(Result.Written.class);
    runMillis(1000);

    rollBackTo(Phase.EXPAND);

    assertThat(readRow("v1", KEY).columns().get("status")).isEqualTo("meanwhile");
  }

  private Result writeStatus(String shape, String status) {
    return harness.awaitCallback(
        onResult -> client.write(shape, createPut(KEY, "status", status), onResult));
  }
}
