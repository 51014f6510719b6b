package io.twoshape.postgres;

import com.google.common.util.concurrent.Uninterruptibles;
import io.twoshape.contract.DatabaseFixture;
import io.twoshape.contract.DriverContract;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.rpc.loop.NettyEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;

final class PostgresContractIT extends DriverContract {
  PostgresContractIT() throws Exception {
    super(new PostgresFixture());
  }

  private static final class PostgresFixture implements DatabaseFixture {
    private final DrivenShard databases = new DrivenShard();
    private final NettyEventLoop loop = new NettyEventLoop("control", Throwable::printStackTrace);
    private final List<PostgresDriver> drivers =
        loop.call(
            () ->
                Stream.generate(
                        () ->
                            new PostgresDriver(
                                loop,
                                List.of(databases.shard),
                                DrivenShard.LOST_TIMEOUT,
                                DrivenShard.DRAIN_TIMEOUT))
                    .limit(2)
                    .toList());

    PostgresFixture() throws Exception {
      databases.endTerm();
      databases.createTables("CREATE TABLE items (id text PRIMARY KEY, note text)");
    }

    @Override
    public List<Table> listInitialTables() {
      return List.of();
    }

    @Override
    public <T> T callDriver(int nodeIndex, Function<DatabaseDriver, T> action) {
      return loop.call(() -> action.apply(drivers.get(nodeIndex)));
    }

    @Override
    public void runFor(Duration duration) {
      Uninterruptibles.sleepUninterruptibly(duration);
    }

    @Override
    public boolean tryInsert(Site site, Epoch epoch, String key) {
      return tryQuery(site, "INSERT INTO items (id) VALUES (?)", key).isPresent();
    }

    @Override
    public Optional<List<String>> tryListKeys(Site site, Epoch epoch) {
      return tryQuery(site, "SELECT id FROM items ORDER BY id");
    }

    @Override
    public Runnable blockInstallation() {
      return lockTable(Site.A);
    }

    @Override
    public Runnable blockStream() {
      return lockTable(Site.B);
    }

    @Override
    public void close() {
      var _ = loop.call(Executors.callable(() -> drivers.forEach(PostgresDriver::endTerm)));
      loop.close();
      databases.close();
    }

    private Runnable lockTable(Site site) {
      SqlSession session = databases.connect(site, "admin", "public");
      session.execute("BEGIN; LOCK items IN SHARE MODE");
      return session::close;
    }

    private Optional<List<String>> tryQuery(Site site, String sql, Object... parameters) {
      try (SqlSession session = databases.connect(site, "app", "public")) {
        return Optional.of(session.queryTexts(sql, parameters));
      } catch (DatabaseException e) {
        return Optional.empty();
      }
    }
  }
}
