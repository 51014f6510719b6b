package io.twoshape.testkit.postgres;

import io.twoshape.checker.history.Outcome;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.server.ClusterException;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.postgres.ClientSession.RequestException;
import io.twoshape.testkit.workload.ProbeSender;
import io.twoshape.testkit.workload.WorkloadClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An application server that speaks plain SQL through the route, with a pool per shard and role.
 */
final class PostgresWorkloadClient implements WorkloadClient {
  private static final int PAGE_ROW_COUNT = 5000;
  private static final String CHECK_VIOLATION = "23514";

  private final ClientContext context;
  private final EventLoop loop;
  private final long timeoutMicros;
  private final Consumer<Throwable> onFailure;
  private final List<SessionPool> oldVersionPools;
  private final List<SessionPool> newVersionPools;
  private @Nullable Runnable frozenTask;
  private volatile boolean isMigrationFinished;

  PostgresWorkloadClient(
      ClientContext context, EventLoop loop, Duration timeout, Consumer<Throwable> onFailure) {
    this.context = context;
    this.loop = loop;
    this.onFailure = onFailure;
    timeoutMicros = TimeUnit.MICROSECONDS.convert(timeout);
    int clientIndex = context.allocateClientIndex();
    oldVersionPools = createPools(clientIndex, Logins.OLD_VERSION_ROLE);
    newVersionPools = createPools(clientIndex, Logins.NEW_VERSION_ROLE);
  }

  /** Logs in now, so that no request of a later phase waits for the client's own login. */
  void openSessions() {
    streamPools().forEach(pool -> pool.openSessions(computeDeadline()));
  }

  @Override
  public void readRow(@Nullable String shape, String key, ReadListener listener) {
    String readShape = Objects.requireNonNullElse(shape, ShipmentGenerator.OLD_SHAPE);
    long deadlineMicros = computeDeadline();
    getPool(readShape, context.computeShard(key))
        .submitRequest(
            session -> {
              try {
                return convertRead(
                    session.runRequest(
                        deadlineMicros,
                        connection -> queryRow(connection, readShape, key),
                        attempt -> loop.execute(() -> listener.onRetry(attempt))),
                    listener);
              } catch (RequestException e) {
                return () -> listener.onRefusal(e.code, e.describeCause(), getKnownEpoch());
              }
            });
  }

  /** Takes several mutations only if they insert new rows of the old shape. */
  @Override
  public void writeRows(String shape, List<Mutation> mutations, WriteListener listener) {
    submitWrite(
        shape,
        mutations.getFirst(),
        listener,
        session ->
            connection -> {
              session.markCommitting();
              if (mutations.size() == 1) {
                return Statements.writeRow(connection, mutations.getFirst());
              }
              Statements.insertRows(connection, mutations);
              return Optional.of(new Statements.Reply(Statements.LOADED_VERSION, "", Row.EMPTY));
            });
  }

  /** It takes three round trips: the begin with the shipment, the event, and the commit. */
  @Override
  public void writeWithEvent(
      String shape, Mutation mutation, String eventKey, WriteListener listener) {
    submitWrite(
        shape,
        mutation,
        listener,
        session ->
            connection -> {
              connection.setAutoCommit(false);
              Optional<Statements.Reply> reply = Statements.writeRow(connection, mutation);
              if (reply.isPresent()) {
                Statements.writeEvent(connection, eventKey, mutation.key(), reply.get().version());
                session.markCommitting();
              }
              connection.commit();
              connection.setAutoCommit(true);
              return reply;
            });
  }

  @Override
  public void resolveWrite(UnansweredWrite write, WriteListener listener) {
    throw new IllegalStateException("this client reports no write as resolvable");
  }

  @Override
  public void scanPage(
      String table, String shape, int shard, String afterKey, Consumer<ScanResult> onResult) {
    long deadlineMicros = computeDeadline();
    getPool(shape, shard)
        .submitRequest(
            session -> {
              ScanResult result = scanPage(session, table, shape, afterKey, deadlineMicros);
              return () -> onResult.accept(result);
            });
  }

  @Override
  public void fetchEpoch(Consumer<Optional<Epoch>> onResult) {
    Thread.startVirtualThread(
        () -> {
          try {
            Epoch epoch = context.operator.getEpochRecord();
            loop.execute(() -> onResult.accept(Optional.of(epoch)));
          } catch (ClusterException _) {
            loop.execute(() -> onResult.accept(Optional.empty()));
          }
        });
  }

  /** A SQL client knows only which site answered last. */
  @Override
  public EpochSummary getKnownEpoch() {
    return describeSite(context.getLastSite());
  }

  @Override
  public void freezeBefore(Runnable sendRequest) {
    frozenTask = sendRequest;
  }

  @Override
  public void resume() {
    Runnable task = frozenTask;
    frozenTask = null;
    if (task != null) {
      task.run();
    }
  }

  @Override
  public ProbeSender createProbeSender() {
    return new PostgresProbeSender(context, loop);
  }

  @Override
  public void close() {
    streamPools().forEach(SessionPool::close);
  }

  private Optional<Statements.Reply> queryRow(Connection connection, String shape, String key)
      throws SQLException {
    if (!context.setup.readsInTransactions()) {
      return Statements.readRow(connection, shape, key);
    }
    connection.setAutoCommit(false);
    Optional<Statements.Reply> reply = Statements.readRow(connection, shape, key);
    Statements.readEvent(connection, key);
    connection.commit();
    connection.setAutoCommit(true);
    return reply;
  }

  private Runnable convertRead(Optional<Statements.Reply> result, ReadListener listener) {
    if (result.isEmpty()) {
      return () -> listener.onRefusal(ErrorCode.NOT_FOUND, "", getKnownEpoch());
    }
    Statements.Reply reply = result.get();
    EpochSummary epoch = describeSite(context.recordSite(reply));
    Row refined = context.refinement.predictRow(reply.columns()).orElse(null);
    return refined == null
        ? () -> listener.onRow(reply.version(), reply.columns(), epoch)
        : () -> listener.onUnrefinedRow(reply.version(), refined, epoch);
  }

  private void submitWrite(
      String shape,
      Mutation mutation,
      WriteListener listener,
      Function<ClientSession, ClientSession.Attempt<Optional<Statements.Reply>>> attemptFactory) {
    long deadlineMicros = computeDeadline();
    getPool(shape, context.computeShard(mutation.key()))
        .submitRequest(
            session -> {
              try {
                Outcome outcome =
                    session
                        .runRequest(
                            deadlineMicros,
                            attemptFactory.apply(session),
                            attempt -> loop.execute(() -> listener.onRetry(attempt)))
                        .<Outcome>map(context::convertReply)
                        .orElseGet(() -> explainMissingRow(mutation));
                EpochSummary epoch =
                    outcome instanceof Outcome.Acknowledged reply
                        ? describeSite(reply.site())
                        : getKnownEpoch();
                return () -> listener.onOutcome(outcome, "", epoch, null);
              } catch (RequestException e) {
                return () ->
                    listener.onOutcome(convertFailure(e), explainFailure(e), getKnownEpoch(), null);
              }
            });
  }

  static Outcome convertFailure(RequestException failure) {
    return failure.code == ErrorCode.OUTCOME_UNKNOWN
        ? new Outcome.Unanswered()
        : new Outcome.Refused(failure.code);
  }

  /** The only check of the table is rule 5, which refuses a field beside unparsed text. */
  private static String explainFailure(RequestException failure) {
    String cause = failure.describeCause();
    return cause.startsWith(CHECK_VIOLATION)
        ? cause + "; a field cannot be set while address_unparsed has text"
        : cause;
  }

  private static Outcome explainMissingRow(Mutation mutation) {
    return new Outcome.Refused(
        mutation.expectedVersion() == Mutation.ANY_VERSION
            ? ErrorCode.NOT_FOUND
            : ErrorCode.VERSION_MISMATCH);
  }

  private ScanResult scanPage(
      ClientSession session, String table, String shape, String afterKey, long deadlineMicros) {
    try {
      // A finished migration must have left no text to refine.
      boolean allowsUnrefined = isMigrationRunning();
      List<VersionedRow> rows =
          session.runRequest(
              deadlineMicros,
              connection -> Statements.scanRows(connection, table, shape, afterKey, PAGE_ROW_COUNT),
              _ -> {});
      return new Page(
          allowsUnrefined ? rows.stream().map(this::refineRow).toList() : rows,
          rows.size() < PAGE_ROW_COUNT ? null : rows.getLast().key());
    } catch (RequestException e) {
      return new ScanFailure(e.code, e.describeCause());
    } catch (ClusterException e) {
      return new ScanFailure(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }

  /** A run has one migration, so the control leader is not asked again once that has finished. */
  private boolean isMigrationRunning() {
    if (isMigrationFinished) {
      return false;
    }
    Status.MigrationInfo migration = context.operator.getStatus().migration();
    isMigrationFinished = migration != null && migration.finished();
    return migration != null && !migration.finished();
  }

  private VersionedRow refineRow(VersionedRow row) {
    return new VersionedRow(
        row.key(),
        row.version(),
        context.refinement.predictRow(row.columns()).orElse(row.columns()));
  }

  private static EpochSummary describeSite(Site site) {
    return new EpochSummary(Outcome.Acknowledged.UNKNOWN_EPOCH, Phase.BASELINE, site, false);
  }

  private long computeDeadline() {
    return RunClock.readMicros() + timeoutMicros;
  }

  private SessionPool getPool(String shape, int shard) {
    return (shape.equals(ShipmentGenerator.NEW_SHAPE) ? newVersionPools : oldVersionPools)
        .get(shard);
  }

  private Stream<SessionPool> streamPools() {
    return Stream.concat(oldVersionPools.stream(), newVersionPools.stream());
  }

  private List<SessionPool> createPools(int clientIndex, String role) {
    return IntStream.range(0, context.shards.size())
        .mapToObj(
            shard ->
                new SessionPool(
                    loop,
                    context.requestThreads,
                    context.setup.connectionsPerShard(),
                    () -> context.createRoutedSession(clientIndex, shard, role),
                    onFailure))
        .toList();
  }
}
