package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Futures;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writers of both shapes of examples/postgres/split-address.yaml, which share rows and record each
 * write.
 */
final class AddressWriters implements AutoCloseable {
  private static final int ROW_COUNT = 2000;
  private static final int HOT_ROW_COUNT = 10;
  private static final int UNKNOWN_REVISION = -1;

  static final String TABLES =
      """
      CREATE TABLE public.shipments (id int PRIMARY KEY, address text, revision int NOT NULL DEFAULT 0);
      INSERT INTO public.shipments SELECT id, id || ' Elm St, Boston, MA 02108' FROM generate_series(1, %d) AS id;
      GRANT ALL ON public.shipments TO app
      """
          .formatted(ROW_COUNT);

  private static final List<String> CITIES =
      List.of("Boston|MA|02108", "Salem|OR|97301", "Denver|CO|80202");

  /** A closed site, an ended session, a shape that is not writable, and one that does not exist. */
  private static final String EXPECTED_STATES = "42501|25006|57P01|08...|55000|42P01|42703";

  private static final String INTERRUPTED_STATES = "57P01|08...";

  /**
   * @param fields the street, city, region and postal code, separated by bars
   */
  private record Write(int rowId, long revision, String fields, boolean oldShape) {}

  private record Reply(long revision, boolean expanded) {}

  private final Queue<Write> writes = new ConcurrentLinkedQueue<>();
  private final AtomicInteger lastHouseNumber = new AtomicInteger(ROW_COUNT);
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<Boolean>> writers;
  private volatile boolean stopped;

  /** Each writer moves to the next of {@code urls} after a failure. */
  AddressWriters(List<DatabaseUrl> urls) {
    IntStream.rangeClosed(1, ROW_COUNT)
        .forEach(id -> writes.add(new Write(id, 0, id + " Elm St|" + CITIES.getFirst(), true)));
    writers =
        IntStream.range(0, 4)
            .mapToObj(seed -> threads.submit(() -> runWriter(urls, seed)))
            .toList();
  }

  void awaitWrites(boolean oldShape) {
    long earlierCount = countWrites(oldShape);
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> {
              writers.stream().filter(Future::isDone).forEach(Futures::getUnchecked);
              return countWrites(oldShape) > earlierCount + 30;
            });
  }

  long countWrites(boolean oldShape) {
    return writes.stream()
        .filter(write -> write.oldShape() == oldShape && write.revision() > 0)
        .count();
  }

  /**
   * Checks that each row is split, and holds its last acknowledged write or a later one with an
   * unknown outcome.
   */
  void assertRows(SqlSession session) {
    close();
    Map<Integer, List<Write>> writesByRow =
        writes.stream().collect(Collectors.groupingBy(Write::rowId));
    List<Write> rows =
        session.queryRows(
            "SET search_path = public; SELECT id, revision, concat_ws('|', street, unit, city, region, postal_code, country, address_unparsed) FROM shipments",
            row -> new Write(row.getInt(1), row.getLong(2), row.getString(3), false));
    assertThat(rows).hasSize(ROW_COUNT);
    for (Write row : rows) {
      List<Write> history = writesByRow.getOrDefault(row.rowId(), List.of());
      // Two writes get one revision if the first was lost.
      assertThat(
              history.stream()
                  .map(Write::revision)
                  .filter(revision -> revision != UNKNOWN_REVISION))
          .as("the revisions of %s", row)
          .doesNotHaveDuplicates();
      long lastRevision =
          history.stream().map(Write::revision).max(Comparator.naturalOrder()).orElseThrow();
      assertThat(row.revision()).as("%s", row).isGreaterThanOrEqualTo(lastRevision);
      long expectedRevision = row.revision() == lastRevision ? lastRevision : UNKNOWN_REVISION;
      assertThat(history)
          .as("%s", row)
          .anyMatch(
              write -> write.revision() == expectedRevision && write.fields().equals(row.fields()));
    }
  }

  @Override
  public void close() {
    stopped = true;
    threads.close();
    writers.forEach(Futures::getUnchecked);
  }

  private boolean runWriter(List<DatabaseUrl> urls, int seed) throws InterruptedException {
    Random random = new Random(seed);
    for (int failureCount = 0; !stopped; failureCount++) {
      try (SqlSession session =
          new SqlSession(urls.get(failureCount % urls.size()), "writer", TestCluster.TIMEOUT)) {
        boolean oldShape = seed % 2 == 0;
        session.execute("SET search_path = public");
        while (!stopped) {
          int rowId = 1 + random.nextInt(random.nextInt(4) == 0 ? ROW_COUNT : HOT_ROW_COUNT);
          writeRow(
              session,
              rowId,
              lastHouseNumber.incrementAndGet()
                  + " Oak Ave|"
                  + CITIES.get(random.nextInt(CITIES.size())),
              oldShape);
          Thread.sleep(5);
        }
      } catch (DatabaseException e) {
        assertThat(e.getSqlState()).as(e.getMessage()).matches(EXPECTED_STATES);
        Thread.sleep(50);
      }
    }
    return true;
  }

  private void writeRow(SqlSession session, int rowId, String fields, boolean oldShape) {
    String assignment =
        oldShape
            ? "address = format('%s, %s, %s %s', VARIADIC part)"
            : "street = part[1], city = part[2], region = part[3], postal_code = part[4], address_unparsed = NULL";
    try {
      Reply reply =
          session
              .queryRows(
                  "UPDATE shipments SET revision = revision + 1, "
                      + assignment
                      + " FROM string_to_array(?, '|') AS part WHERE id = ? RETURNING revision, jsonb_exists(to_jsonb(shipments), 'street')",
                  row -> new Reply(row.getLong(1), row.getBoolean(2)),
                  fields,
                  rowId)
              .getFirst();
      long revision = reply.revision();
      writes.add(new Write(rowId, revision, fields, oldShape));
      String expectedText = fields.replace('|', ' ');
      String readOtherShape =
          oldShape
              ? "SELECT coalesce(address_unparsed, concat_ws('|', street, city, region, postal_code)) FROM public.shipments"
              : "SELECT address FROM public.shipments";
      assertThat(
              session.queryTexts(
                  readOtherShape + " WHERE id = ? AND revision <= ?", rowId, revision))
          .as("the other shape of row %d at revision %d, oldShape=%s", rowId, revision, oldShape)
          .map(text -> text.replaceAll("\\W+", " "))
          // A write from before expand has null in the new columns until its row is converted.
          .isSubsetOf(reply.expanded() ? List.of(expectedText) : List.of(expectedText, ""));
    } catch (DatabaseException e) {
      if (e.getSqlState().matches(INTERRUPTED_STATES)) {
        writes.add(new Write(rowId, UNKNOWN_REVISION, fields, oldShape));
      }
      throw e;
    }
  }
}
