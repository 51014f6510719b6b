package io.twoshape.cli.support;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.client.OutcomeUnknownException;
import io.twoshape.client.ReadResult;
import io.twoshape.client.TableClient;
import io.twoshape.client.TwoshapeClient;
import io.twoshape.client.UnavailableException;
import io.twoshape.client.WriteResult;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;

/** Java clients that read and write a few keys, at first in shape v1, and record every answer. */
public final class RecordedLoad implements AutoCloseable {
  private static final String TABLE = "shipments";
  private static final int THREAD_COUNT = 4;
  private static final int KEY_COUNT = 400;
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(5);

  private final long startNanos = System.nanoTime();
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();
  private final TwoshapeClient client;
  private final AtomicLong writeCount = new AtomicLong();
  private String shape = "v1";
  private Row addressColumns =
      Row.builder().set("address", "9 Alder St, Portland, OR 97205").build();
  private TableClient table;
  private List<CompletableFuture<Void>> workers;
  private volatile boolean stopped;

  public RecordedLoad(Path clusterDirectory, Site site) {
    client = TwoshapeClient.builder().clusterDirectory(clusterDirectory).site(site).connect();
    table = client.getTable(TABLE, shape);
    workers = startWorkers();
  }

  /** Continues in shape v2. No request of shape v1 is in progress when it returns. */
  public void switchToNewShape() {
    stopWorkers();
    shape = "v2";
    addressColumns =
        Row.builder()
            .set("street", "7 Birch St")
            .set("city", "Salem")
            .set("region", "OR")
            .set("postal_code", "97301")
            .build();
    table = client.getTable(TABLE, shape);
    stopped = false;
    workers = startWorkers();
  }

  public long getTimeMicros() {
    return (System.nanoTime() - startNanos) / 1000;
  }

  public int computeShard(String key) {
    return client.computeShard(key);
  }

  public void addEvent(Event event) {
    events.add(event);
  }

  /** Waits until {@code site} has acknowledged a number of writes that are sent from now on. */
  public void awaitWrites(Site site) {
    long sinceMicros = getTimeMicros();
    Awaitility.await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                events.stream()
                        .filter(
                            event ->
                                event instanceof Event.Write write
                                    && write.sentMicros() >= sinceMicros
                                    && write.outcome() instanceof Outcome.Acknowledged reply
                                    && reply.site() == site)
                        .count()
                    >= 100);
  }

  /** Stops the load, scans the table, and returns the whole history. */
  public List<Event> finishHistory() {
    stopWorkers();
    long sentMicros = getTimeMicros();
    table
        .scan()
        .forEach(
            row ->
                events.add(
                    new Event.AuditRow(1, TABLE, shape, row.key(), row.version(), row.columns())));
    events.add(new Event.Audit(1, TABLE, shape, sentMicros, getTimeMicros()));
    return List.copyOf(events);
  }

  @Override
  public void close() {
    stopped = true;
    client.close();
  }

  private List<CompletableFuture<Void>> startWorkers() {
    return IntStream.range(0, THREAD_COUNT)
        .mapToObj(
            id -> CompletableFuture.runAsync(() -> sendRequests(id), Thread::startVirtualThread))
        .toList();
  }

  private void stopWorkers() {
    stopped = true;
    workers.forEach(CompletableFuture::join);
  }

  private void sendRequests(int clientId) {
    SplittableRandom random = new SplittableRandom(clientId);
    while (!stopped) {
      String key = "key-" + random.nextInt(KEY_COUNT);
      if (random.nextInt(3) == 0) {
        readRow(clientId, key);
      } else {
        Row row =
            addressColumns.toBuilder()
                .set("status", clientId + "-" + writeCount.incrementAndGet())
                .build();
        writeRow(clientId, new Mutation(Mutation.Kind.PUT, key, row, Mutation.ANY_VERSION));
      }
      LockSupport.parkNanos(REQUEST_INTERVAL.toNanos());
    }
  }

  private void readRow(int clientId, String key) {
    long sentMicros = getTimeMicros();
    try {
      Optional<ReadResult> row = table.get(key);
      events.add(
          new Event.Read(
              clientId,
              sentMicros,
              getTimeMicros(),
              TABLE,
              shape,
              key,
              row.map(ReadResult::version).orElse(Mutation.ABSENT),
              row.map(ReadResult::columns).orElse(Row.EMPTY)));
    } catch (UnavailableException _) {
      // An unanswered read says nothing about the row.
    }
  }

  private void writeRow(int clientId, Mutation put) {
    long sentMicros = getTimeMicros();
    Outcome outcome;
    try {
      WriteResult result = table.put(put.key(), put.columns());
      outcome = new Outcome.Acknowledged(result.version(), result.epoch(), result.site());
    } catch (OutcomeUnknownException _) {
      outcome = new Outcome.Unanswered();
    } catch (UnavailableException refusal) {
      outcome = new Outcome.Refused(refusal.getCode());
    }
    events.add(new Event.Write(clientId, sentMicros, getTimeMicros(), TABLE, shape, put, outcome));
  }
}
