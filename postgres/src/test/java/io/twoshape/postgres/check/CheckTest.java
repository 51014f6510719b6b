package io.twoshape.postgres.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.plan.Plan;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class CheckTest {
  private static final String PLAN = "name: move\ntable: t\nfrom: v1\ntarget_site: b\nwaive: ";

  @Test
  void manualHasASectionWithTheSeverityOfEachCheck() throws IOException {
    assertThat(
            Pattern.compile("### (\\S+)\n\n(\\w+)\\.")
                .matcher(Files.readString(Path.of("../docs/troubleshooting.md")))
                .results()
                .map(match -> match.group(1) + " " + match.group(2).toUpperCase(Locale.ROOT)))
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(Check.values())
                .map(check -> check.getId() + " " + check.getSeverity())
                .toList());
  }

  @Test
  void everyIdInAScriptIsACheck() throws IOException {
    List<String> ids = new ArrayList<>();
    try (DirectoryStream<Path> scripts =
        Files.newDirectoryStream(
            Path.of("src/main/resources/io/twoshape/postgres/sql"), "*-blockers.sql")) {
      for (Path script : scripts) {
        Pattern.compile("'([a-z]+(?:-[a-z]+)+)'")
            .matcher(Files.readString(script))
            .results()
            .forEach(match -> ids.add(match.group(1)));
      }
    }
    assertThat(ids).isNotEmpty().allMatch(id -> Check.findById(id).isPresent());
  }

  @Test
  void objectNameStaysText() {
    assertThat(Check.TABLE_RULE.createFinding("\"a; 100%s\"", "r").formatLine())
        .isEqualTo("[table-rule] table \"a; 100%s\" has the rule r; drop it first");
  }

  @Test
  void waiverAppliesToItsCheckAndObjectOnly() {
    Waivers waivers =
        parseWaivers("[{check: unbounded-slot}, {check: trigger-expands-row, object: audit}]");
    assertThat(waivers.isWaived(Check.UNBOUNDED_SLOT.createFinding("any"))).isTrue();
    assertThat(waivers.isWaived(Check.TRIGGER_EXPANDS_ROW.createFinding("audit", "f"))).isTrue();
    assertThat(waivers.isWaived(Check.TRIGGER_EXPANDS_ROW.createFinding("other", "f"))).isFalse();
    assertThat(waivers.isWaived(Check.UNSYNCHRONIZED_SLOTS.createFinding("audit"))).isFalse();
  }

  @Test
  void errorOrUnknownCheckCannotBeWaived() {
    assertThatThrownBy(() -> parseWaivers("[{check: large-objects}]"))
        .hasMessageContainingAll("plan.yaml:5", "only a warning can be waived");
    assertThatThrownBy(() -> parseWaivers("[{check: unloged}]"))
        .hasMessageContaining("there is no check unloged");
  }

  private static Waivers parseWaivers(String list) {
    return Waivers.parsePlan(Plan.parse("plan.yaml", PLAN + list));
  }
}
