package io.twoshape.cli.frameworks;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.cli.frameworks.OrmApplication.Action;
import io.twoshape.cli.frameworks.OrmApplication.Order;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Writes through the running versions of an application, and knows what each row must hold. */
final class OrderWorkload {
  /** The plan's {@code old_shape_value}. */
  private static final String OLD_CURRENCY = "EUR";

  private static final int BATCH_SIZE = 4;

  private final Random random = new Random(1);
  private final Map<Long, Order> expectedRows = new TreeMap<>();

  void insertRows(OrmApplication application, Action action, int rowCount) throws IOException {
    Order[] rows = Stream.generate(() -> drawRow(0)).limit(rowCount).toArray(Order[]::new);
    List<Order> inserted = application.runAction(action, rows);
    assertThat(inserted).hasSize(rowCount);
    for (int index = 0; index < rowCount; index++) {
      Order row = rows[index];
      long id = inserted.get(index).id();
      String currency = application.hasCurrency() ? row.currency() : OLD_CURRENCY;
      assertThat(
              expectedRows.put(
                  id, new Order(id, row.customer(), row.cents(), row.quantity(), currency)))
          .as("an earlier row with id %d", id)
          .isNull();
    }
  }

  /** Runs each kind of write in each version. The last version reads what the first has written. */
  void runRound(List<OrmApplication> versions) throws IOException {
    List<Long> ids = new ArrayList<>(expectedRows.keySet());
    Collections.shuffle(ids, random);
    List<Long> sharedIds = ids.subList(0, BATCH_SIZE);
    for (int index = 0; index < versions.size(); index++) {
      OrmApplication writer = versions.get(index);
      OrmApplication other = versions.get((index + 1) % versions.size());
      insertRows(writer, Action.INSERT, 1);
      insertRows(writer, Action.INSERT_ALL, BATCH_SIZE - 1);
      upsertRows(writer, sharedIds);
      checkRows(other, sharedIds);
      updateAmounts(writer, sharedIds);
      checkRows(other, sharedIds);
      renameCustomer(writer, sharedIds.get(0));
      incrementTotals(List.of(writer), sharedIds);
      saveOutdatedRow(writer, other, sharedIds.get(1), 0);
      saveOutdatedRow(writer, other, sharedIds.get(2), 1 + random.nextInt(1000));
      checkRows(other, sharedIds);
      List<Long> deletedIds = ids.subList((index + 1) * BATCH_SIZE, (index + 2) * BATCH_SIZE);
      writer.runAction(Action.DELETE, listExpectedRows(deletedIds));
      deletedIds.forEach(expectedRows::remove);
    }
    // Concurrent statements with several rows could deadlock each other.
    incrementTotals(versions, sharedIds.subList(0, 1));
  }

  /** Compares every row and every customer's sums. */
  void checkTable(OrmApplication reader) throws IOException {
    Order[] rows = listVisibleRows(reader, expectedRows.keySet());
    assertThat(reader.runAction(Action.LIST).stream().sorted(Comparator.comparingLong(Order::id)))
        .as("the rows of %s", reader)
        .containsExactly(rows);
    Map<String, Order> sums = new HashMap<>();
    for (Order row : rows) {
      sums.merge(
          row.customer(),
          new Order(0, row.customer(), row.cents(), row.quantity(), null),
          (sum, next) ->
              sum.withAmounts(sum.cents() + next.cents(), sum.quantity() + next.quantity()));
    }
    assertThat(reader.runAction(Action.SUM))
        .as("the sums of %s", reader)
        .containsExactlyInAnyOrderElementsOf(sums.values());
  }

  Order getFirstRow() {
    return expectedRows.values().iterator().next();
  }

  private void upsertRows(OrmApplication writer, List<Long> ids) throws IOException {
    Order[] rows = ids.stream().map(this::drawRow).toArray(Order[]::new);
    writer.runAction(Action.UPSERT, rows);
    for (Order row : rows) {
      recordWholeRow(writer, row);
    }
  }

  private void updateAmounts(OrmApplication writer, List<Long> ids) throws IOException {
    for (long id : ids) {
      Order amounts = drawRow(id);
      expectedRows.put(id, expectedRows.get(id).withAmounts(amounts.cents(), amounts.quantity()));
    }
    writer.runAction(Action.UPDATE_ALL, listExpectedRows(ids));
  }

  private void renameCustomer(OrmApplication writer, long id) throws IOException {
    Order request = drawRow(id);
    writer.runAction(Action.RENAME, request);
    Order row = expectedRows.get(id);
    expectedRows.put(
        id, new Order(id, request.customer(), row.cents(), row.quantity(), row.currency()));
  }

  /** The {@code writers} run at the same time. */
  private void incrementTotals(List<OrmApplication> writers, List<Long> ids) throws IOException {
    int cents = 1 + random.nextInt(1000);
    Order[] request = ids.stream().map(id -> new Order(id, "", cents, 0, "")).toArray(Order[]::new);
    for (OrmApplication writer : writers) {
      writer.sendRequest(Action.INCREMENT, request);
    }
    for (OrmApplication writer : writers) {
      writer.readResponse();
      for (Order row : listExpectedRows(ids)) {
        expectedRows.put(row.id(), row.withAmounts(row.cents() + cents, row.quantity()));
      }
    }
  }

  /** As in a table without a migration, the save overwrites what {@code other} wrote meanwhile. */
  private void saveOutdatedRow(
      OrmApplication writer, OrmApplication other, long id, long addedCents) throws IOException {
    checkRows(writer, List.of(id));
    Order loaded = expectedRows.get(id);
    upsertRows(other, List.of(id));
    Order edited = loaded.withAmounts(loaded.cents() + addedCents, loaded.quantity() + 1);
    writer.runAction(Action.SAVE, edited);
    recordWholeRow(writer, edited);
  }

  private void recordWholeRow(OrmApplication writer, Order row) {
    expectedRows.put(
        row.id(),
        writer.hasCurrency() ? row : row.withCurrency(expectedRows.get(row.id()).currency()));
  }

  private void checkRows(OrmApplication reader, List<Long> ids) throws IOException {
    for (Order row : listVisibleRows(reader, ids)) {
      assertThat(reader.runAction(Action.LOAD, row)).as("a row of %s", reader).containsExactly(row);
    }
  }

  private Order[] listVisibleRows(OrmApplication reader, Collection<Long> ids) {
    return Stream.of(listExpectedRows(ids))
        .map(row -> reader.hasCurrency() ? row : row.withCurrency(null))
        .toArray(Order[]::new);
  }

  private Order[] listExpectedRows(Collection<Long> ids) {
    return ids.stream().map(expectedRows::get).toArray(Order[]::new);
  }

  private Order drawRow(long id) {
    return new Order(
        id,
        "O'Customer " + random.nextInt(50),
        random.nextInt(1_000_000),
        random.nextInt(100),
        random.nextBoolean() ? "USD" : "CHF");
  }
}
