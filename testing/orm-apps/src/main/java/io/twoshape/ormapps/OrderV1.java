package io.twoshape.ormapps;

import jakarta.persistence.CheckConstraint;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.Index;
import jakarta.persistence.Table;
import java.math.BigDecimal;

@Entity(name = "Order")
@Table(
    name = "orders",
    indexes = @Index(name = "orders_by_customer", columnList = "customer"),
    check = @CheckConstraint(name = "positive_total", constraint = "total >= 0"))
class OrderV1 extends AbstractOrder {
  @Column(length = 100, nullable = false)
  String customer = "";

  @Column(precision = 12, scale = 2, nullable = false)
  BigDecimal total = BigDecimal.ZERO;

  @Column(length = 20, nullable = false)
  String fax = "none";

  @Override
  void assignRow(OrderRow row) {
    customer = row.customer();
    total = BigDecimal.valueOf(row.cents(), 2);
    quantity = row.quantity();
  }

  @Override
  OrderRow toRow() {
    return new OrderRow(id, customer, total.movePointRight(2).longValueExact(), quantity, null);
  }
}
