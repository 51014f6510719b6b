package io.twoshape.storenode.rows;

import io.twoshape.client.TwoshapeException;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.schema.Table;
import io.twoshape.server.config.ClusterDirectory;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A control node's check that every row of a table is readable in the old shape. */
public final class OldShapeScan {
  private OldShapeScan() {}

  /** Yields why {@code table} cannot be discarded. A scan is too long for a shared pool. */
  public static CompletableFuture<Optional<String>> startScan(
      ClusterDirectory directory, Table table) {
    return CompletableFuture.supplyAsync(
        () -> findFault(directory, table),
        task -> Thread.ofPlatform().daemon().name("old-shape-scan").start(task));
  }

  private static Optional<String> findFault(ClusterDirectory directory, Table table) {
    // Opened again, since nodes may have been added since this one started.
    try (StoreRowSource source = new StoreRowSource(ClusterDirectory.open(directory.getPath()))) {
      source.readOldShape(table);
      return Optional.empty();
    } catch (RuntimeException e) {
      if (e.getCause() instanceof TwoshapeException cause
          && cause.getCode() == ErrorCode.TRANSLATION_FAILED) {
        return Optional.of(
            "a discard would give a row an outdated value: %s. 'migrate rows --failed --table %s' lists such rows; write each in shape %s first"
                .formatted(e.getMessage(), table.name(), table.shape().name()));
      }
      return Optional.of(
          "cannot read the rows of table %s before the discard: %s"
              .formatted(table.name(), e.getMessage()));
    }
  }
}
