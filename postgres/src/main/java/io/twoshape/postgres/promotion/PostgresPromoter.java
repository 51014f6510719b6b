package io.twoshape.postgres.promotion;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardCopy;
import io.twoshape.core.driver.SiteCopy;
import io.twoshape.orchestrator.promotion.ShardPreparer;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import io.twoshape.server.ClusterException;
import io.twoshape.server.driver.SitePromoter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Reads and prepares the surviving databases. {@link PromotionGuard} opens them. */
public record PostgresPromoter(List<Shard> shards) implements SitePromoter {
  private static final String APPLICATION_NAME = "twoshape promotion";
  private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(30);

  /** Writes wait for this check. A node that is asked meanwhile gets the same time. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(3);

  /** The SQLSTATEs of a failed connection and of a database that does not exist. */
  private static final String LOST_DATABASE_STATES = "08(?!004)...|3D000";

  @Override
  public SiteCopy readCopy(Site site) {
    return mergeCopies(
        queryShards(
            site, (shard, session) -> new ShardCopyReader(shard, site, session).readCopy()));
  }

  @Override
  public ShardPreparer.Transport createPreparationTransport(Site site) {
    return (promotionId, preparation, shardCount, _) ->
        mergeCopies(
            queryShards(
                site,
                (shard, session) -> {
                  if (shard.index() < shardCount) {
                    session.execute(
                        "CALL twoshape.set_preparation(?, ?)", promotionId, preparation.name());
                  }
                  return new ShardCopyReader(shard, site, session).readCopy();
                }));
  }

  /** A server that refuses the login still runs, and may accept the applications' writes. */
  @Override
  public Optional<String> findRunningDatabase(Site site) {
    // pgJDBC tries a frozen server with and without TLS, so its own timeouts add up.
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return threads
          .invokeAll(
              shards.stream()
                  .<Callable<Optional<String>>>map(shard -> () -> findAnswer(shard, site))
                  .toList(),
              SILENCE_TIMEOUT.toNanos(),
              TimeUnit.NANOSECONDS)
          .stream()
          .filter(answer -> !answer.isCancelled())
          .flatMap(answer -> answer.resultNow().stream())
          .findFirst();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ClusterException("interrupted while asking the databases of site " + site, e);
    }
  }

  @Override
  public String formatPosition(long position) {
    return position == 0 ? "-" : Instant.EPOCH.plus(position, ChronoUnit.MICROS).toString();
  }

  @Override
  public String describeLaterWrites(ShardCopy copy) {
    return "commits after " + formatPosition(copy.position());
  }

  @Override
  public List<String> listNotes(Site site) {
    return queryShards(site, (shard, session) -> listNotes(shard, session)).stream()
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private static List<String> listNotes(Shard shard, SqlSession session) {
    return session.queryTexts(
        """
        SELECT format('A database that opens skips %s values of each sequence, or half of those that remain.',
          sequence_margin) FROM twoshape.control
        UNION ALL SELECT format('Shard %s: %s.', ?::int, twoshape.list_promotion_warnings())
        """,
        shard.index());
  }

  private static Optional<String> findAnswer(Shard shard, Site site) {
    if (!shard.listSites().contains(site)) {
      return Optional.empty();
    }

    String answer = "database %s of site %s still runs".formatted(shard.getUrl(site), site);
    try (SqlSession session =
        new SqlSession(shard.getUrl(site), APPLICATION_NAME, SILENCE_TIMEOUT)) {
      session.connect();
      return Optional.of(answer);
    } catch (DatabaseException e) {
      return e.getSqlState().matches(LOST_DATABASE_STATES)
          ? Optional.empty()
          : Optional.of(answer + " (" + e.getMessage() + ")");
    }
  }

  private <T> List<T> queryShards(Site site, BiFunction<Shard, SqlSession, T> query) {
    Function<Shard, T> queryShard =
        shard -> {
          try (SqlSession session =
              new SqlSession(shard.getUrl(site), APPLICATION_NAME, STATEMENT_TIMEOUT)) {
            return query.apply(shard, session);
          } catch (DatabaseException e) {
            throw new ClusterException(shard.locateMessage(site, e.getMessage()), e);
          }
        };
    return shards.stream().gather(Gatherers.mapConcurrent(shards.size(), queryShard)).toList();
  }

  private static SiteCopy mergeCopies(List<SiteCopy> copies) {
    return copies.stream().reduce(SiteCopy.EMPTY, SiteCopy::merge);
  }
}
