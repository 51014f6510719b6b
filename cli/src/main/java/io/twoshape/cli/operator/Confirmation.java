package io.twoshape.cli.operator;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.Terminal;
import io.twoshape.core.cluster.Site;
import io.twoshape.orchestrator.api.GatedStep;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.server.driver.DriverProvider;
import java.io.Console;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Asks before a step that cannot be undone. */
final class Confirmation {
  private Confirmation() {}

  static void confirmContract(
      Status status, Status.MigrationInfo migration, DriverProvider provider, boolean confirmed) {
    StringBuilder warning = new StringBuilder("Contract cannot be rolled back.");
    if (migration.changesShape()) {
      long unparsedCount = status.work().unparsedCount();
      Optional<String> cleanup = provider.describeCleanup(migration.table());
      for (Status.MigratedTable table : migration.tables()) {
        warning
            .append(System.lineSeparator())
            .append(describeContract(table, status.replicating(), cleanup.isPresent()));
      }
      warning.append(
          "%nUnparsed rows, which keep their whole text: %s."
              .formatted(
                  unparsedCount == Status.UNKNOWN
                      ? "not counted yet"
                      : "%,d at the last verification".formatted(unparsedCount)));
      long lossyCount = status.work().lossyCount();
      warning.append(
          "%nLossy rows, whose old value cannot be recovered: %s."
              .formatted(
                  lossyCount == Status.UNKNOWN ? "not counted yet" : "%,d".formatted(lossyCount)));
      cleanup.ifPresent(text -> warning.append("%n%s".formatted(text)));
    }
    requireAnswer(warning.toString(), "contract", confirmed);
  }

  static String describeContract(
      Status.MigratedTable table, boolean replicating, boolean hasCleanup) {
    List<String> replacedColumns = table.contractReplaces();
    List<String> deletedColumns =
        table.contractDeletes().stream().filter(name -> !replacedColumns.contains(name)).toList();
    String text = "It retires shape %s of table %s.".formatted(table.sourceShape(), table.table());
    if (!deletedColumns.isEmpty()) {
      text +=
          " %s deletes these columns%s: %s."
              .formatted(
                  hasCleanup ? "Its cleanup" : "It",
                  replicating ? " at both sites" : "",
                  String.join(", ", deletedColumns));
    }
    if (!replacedColumns.isEmpty()) {
      text +=
          " It replaces these columns with the new ones of the same name: %s."
              .formatted(String.join(", ", replacedColumns));
    }
    return text;
  }

  static void confirmDiscard(GatedStep step, boolean confirmed) {
    requireAnswer(
        "Discard cannot be undone. It will %s, with every value that only that shape holds."
            .formatted(step.description()),
        "discard",
        confirmed);
  }

  static void confirmCleanup(GatedStep step, List<String> warnings, boolean confirmed) {
    requireAnswer(
        "Cleanup cannot be undone. It will %s. On PostgreSQL, that drops the retired columns and the view, so no old version may run any more."
                .formatted(step.description())
            + warnings.stream()
                .map(text -> System.lineSeparator() + TextTable.escapeControls(text))
                .collect(Collectors.joining()),
        "cleanup",
        confirmed);
  }

  static void confirmDetach(Status status, boolean confirmed) {
    requireAnswer(
        "Detach ends this migration's site move. Site %s stays primary in every phase, and neither a cutover nor a rollback can switch to site %s."
            .formatted(status.primarySite(), status.primarySite().getOther()),
        "detach",
        confirmed);
  }

  static void confirmRecopy(List<String> databases, boolean confirmed) {
    requireAnswer(
        "A new copy deletes everything in these standby databases, and no cutover or rollback can switch to them until it is verified:%n  %s"
            .formatted(String.join(System.lineSeparator() + "  ", databases)),
        "recopy",
        confirmed);
  }

  static void confirmRecovery(Site lostSite, boolean confirmed) {
    requireAnswer(
        "Recovery cannot be undone. Every node and database of site %s must be stopped, and must never start again on its present disk. If the site is only cut off, both sites can accept writes, and its writes are lost."
            .formatted(lostSite),
        "recovery",
        confirmed);
  }

  static void confirmPromotion(Site lostSite, boolean confirmed) {
    requireAnswer(
        "A promotion cannot be undone. Confirm that every node and database of site %s is stopped now. If the site is only cut off or frozen, it accepts writes until it hears of the promotion, and those writes are lost too."
            .formatted(lostSite),
        "promotion",
        confirmed);
  }

  static void confirmNoPromotion(Site site, boolean confirmed) {
    requireAnswer(
        "twoshape takes your word that site %s has not been promoted, and that site %s does not run on disks from before a cutover or a replacement of nodes. Otherwise both sites accept writes until they reach each other, and those of site %<s are lost."
            .formatted(site.getOther(), site),
        "confirm-primary",
        confirmed);
  }

  /** Fails before a step that changes something ahead of its question, if nobody can answer it. */
  static void requireTerminal(String step, boolean confirmed) {
    if (!confirmed) {
      var _ = getConsole(step);
    }
  }

  static void confirmPrimary(Site site, boolean confirmed) {
    requireAnswer(
        "Where the database of site %s cannot be read, twoshape takes your word that no cutover or rollback has opened it since site %s was last the primary. Otherwise both sites can accept writes, and those of site %2$s are lost."
            .formatted(site.getOther(), site),
        "confirm-primary",
        confirmed);
  }

  private static Console getConsole(String step) {
    return Terminal.findConsole()
        .orElseThrow(
            () ->
                CommandException.forFailure(
                    step + " needs confirmation, and there is no terminal; pass --yes"));
  }

  private static void requireAnswer(String warning, String step, boolean confirmed) {
    System.err.println(warning);
    if (confirmed) {
      return;
    }
    String answer = String.valueOf(getConsole(step).readLine("Continue? [y/N] ")).strip();
    if (!answer.equalsIgnoreCase("y") && !answer.equalsIgnoreCase("yes")) {
      throw CommandException.forFailure(step + " was not confirmed; nothing was changed");
    }
  }
}
