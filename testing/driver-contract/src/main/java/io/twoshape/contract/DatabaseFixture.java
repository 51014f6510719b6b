package io.twoshape.contract;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A running database of one shard at two sites, and two control nodes' drivers for it. Site A has
 * the empty table items, with the text key id and the text column note.
 */
public interface DatabaseFixture extends AutoCloseable {
  /** Returns the tables of the first epoch: none if the database has a catalog. */
  List<Table> listInitialTables();

  /** Calls {@code action} on the event loop of control node 0 or 1. */
  <T> T callDriver(int nodeIndex, Function<DatabaseDriver, T> action);

  /** Lets {@code duration} pass, in real or simulated time. */
  void runFor(Duration duration);

  /** Inserts a row in shape v1 at {@code site}, and returns whether that was acknowledged. */
  boolean tryInsert(Site site, Epoch epoch, String key);

  /** Returns the keys in order, or empty if {@code site} refuses the read. */
  Optional<List<String>> tryListKeys(Site site, Epoch epoch);

  /** Keeps site A from installing an epoch that changes the table, and returns the repair. */
  Runnable blockInstallation();

  /** Stops the stream from site A to site B, and returns the repair. */
  Runnable blockStream();

  @Override
  void close();
}
