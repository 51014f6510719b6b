package io.twoshape.ormapps;

import jakarta.persistence.Column;
import jakarta.persistence.MappedSuperclass;
import java.util.Objects;

/** The attributes of the new shape. */
@MappedSuperclass
abstract class CentsOrder extends AbstractOrder {
  @Column(name = "customer_name", length = 100, nullable = false)
  String customer = "";

  @Column(name = "total_cents", nullable = false)
  long total;

  @Column(length = 3, nullable = false)
  String currency = "";

  @Override
  void assignRow(OrderRow row) {
    customer = row.customer();
    total = row.cents();
    quantity = row.quantity();
    currency = Objects.requireNonNull(row.currency());
  }

  @Override
  OrderRow toRow() {
    return new OrderRow(id, customer, total, quantity, currency);
  }
}
