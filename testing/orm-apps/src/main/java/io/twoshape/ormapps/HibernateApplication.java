package io.twoshape.ormapps;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.hibernate.Session;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;
import org.jspecify.annotations.Nullable;

/**
 * Answers the requests of FrameworksIT, one JSON line each. OrmApplication.Action describes them.
 * The argument is the version, and the connection comes from the PG* environment variables.
 */
final class HibernateApplication {
  private record Request(String action, List<OrderRow> rows) {}

  private final Supplier<AbstractOrder> constructor;
  private final Class<? extends AbstractOrder> entityClass;
  private final Map<Long, AbstractOrder> loadedOrders = new HashMap<>();
  private @Nullable SessionFactory sessions;

  private HibernateApplication(Supplier<AbstractOrder> constructor) {
    this.constructor = constructor;
    entityClass = constructor.get().getClass();
  }

  static void main(String[] arguments) throws IOException {
    List<Supplier<AbstractOrder>> versions = List.of(OrderV1::new, OrderV2::new, OrderV3::new);
    var application = new HibernateApplication(versions.get(Integer.parseInt(arguments[0]) - 1));
    ObjectMapper json = new ObjectMapper();
    for (String line = IO.readln(); line != null; line = IO.readln()) {
      Object response;
      try {
        response = Map.of("rows", application.answerRequest(json.readValue(line, Request.class)));
      } catch (RuntimeException e) {
        response = Map.of("error", e.toString());
      }
      IO.println(json.writeValueAsString(response));
    }
  }

  private List<OrderRow> answerRequest(Request request) {
    switch (request.action()) {
      case "MIGRATE" -> buildSessionFactory("update").close();
      case "VALIDATE" -> buildSessionFactory("validate").close();
      case "UPSERT" ->
          getSessions().inStatelessTransaction(s -> s.upsertMultiple(buildOrders(request.rows())));
      default -> {
        return getSessions().fromTransaction(s -> runAction(s, request.action(), request.rows()));
      }
    }
    return List.of();
  }

  private List<OrderRow> runAction(Session session, String action, List<OrderRow> rows) {
    List<Long> ids = rows.stream().map(OrderRow::id).toList();
    switch (action) {
      case "INSERT", "INSERT_ALL" -> {
        List<AbstractOrder> orders = buildOrders(rows);
        orders.forEach(session::persist);
        return orders.stream().map(AbstractOrder::toRow).toList();
      }
      case "LOAD" -> {
        AbstractOrder order = Objects.requireNonNull(session.find(entityClass, ids.getFirst()));
        loadedOrders.put(order.id, order);
        return List.of(order.toRow());
      }
      case "SAVE" -> {
        AbstractOrder detached = Objects.requireNonNull(loadedOrders.remove(ids.getFirst()));
        detached.assignRow(rows.getFirst());
        session.merge(detached);
      }
      case "RENAME" ->
          session
              .createMutationQuery("update Order set customer = ?1 where id in ?2")
              .setParameter(1, rows.getFirst().customer())
              .setParameter(2, ids)
              .executeUpdate();
      case "INCREMENT" ->
          session
              .createMutationQuery("update Order set total = total + ?1 where id in ?2")
              .setParameter(1, BigDecimal.valueOf(rows.getFirst().cents(), getTotalScale()))
              .setParameter(2, ids)
              .executeUpdate();
      case "UPDATE_ALL" ->
          rows.forEach(
              row -> Objects.requireNonNull(session.find(entityClass, row.id())).assignRow(row));
      case "DELETE" -> session.findMultiple(entityClass, ids).forEach(session::remove);
      case "LIST" -> {
        return session.createSelectionQuery("from Order", entityClass).list().stream()
            .map(AbstractOrder::toRow)
            .toList();
      }
      case "SUM" -> {
        String query = "select customer, sum(total), sum(quantity) from Order group by customer";
        return session.createSelectionQuery(query, Object[].class).list().stream()
            .map(this::describeGroup)
            .toList();
      }
      default -> throw new IllegalArgumentException("unknown action " + action);
    }
    return List.of();
  }

  private OrderRow describeGroup(Object[] columns) {
    BigDecimal cents = new BigDecimal(columns[1].toString()).movePointRight(getTotalScale());
    return new OrderRow(
        0, (String) columns[0], cents.longValueExact(), ((Long) columns[2]).intValue(), null);
  }

  /** Returns the number of decimal places of the attribute {@code total}. */
  private int getTotalScale() {
    return entityClass == OrderV1.class ? 2 : 0;
  }

  private List<AbstractOrder> buildOrders(List<OrderRow> rows) {
    return rows.stream().map(this::buildOrder).toList();
  }

  private AbstractOrder buildOrder(OrderRow row) {
    AbstractOrder order = constructor.get();
    order.id = row.id();
    order.assignRow(row);
    return order;
  }

  /** The factory's connections and prepared statements last through all phases. */
  private SessionFactory getSessions() {
    if (sessions == null) {
      sessions = buildSessionFactory("validate");
    }
    return sessions;
  }

  private SessionFactory buildSessionFactory(String schemaAction) {
    Map<String, String> environment = System.getenv();
    return new Configuration()
        .addAnnotatedClass(entityClass)
        .setJdbcUrl(
            "jdbc:postgresql://%s:%s/%s"
                .formatted(
                    environment.get("PGHOST"),
                    environment.get("PGPORT"),
                    environment.get("PGDATABASE")))
        .setCredentials(environment.get("PGUSER"), environment.get("PGPASSWORD"))
        .setProperty("hibernate.hbm2ddl.auto", schemaAction)
        .setProperty("hibernate.hbm2ddl.halt_on_error", true)
        .setProperty("hibernate.jdbc.batch_size", 50)
        .buildSessionFactory();
  }
}
