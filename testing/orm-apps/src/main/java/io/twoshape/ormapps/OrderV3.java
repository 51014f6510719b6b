package io.twoshape.ormapps;

import jakarta.persistence.CheckConstraint;
import jakarta.persistence.Entity;
import jakarta.persistence.Index;
import jakarta.persistence.Table;
import org.jspecify.annotations.Nullable;

@Entity(name = "Order")
@Table(
    name = "orders",
    indexes = @Index(name = "orders_by_customer", columnList = "customer_name"),
    check = @CheckConstraint(name = "positive_cents", constraint = "total_cents >= 0"))
class OrderV3 extends CentsOrder {
  @Nullable String note;
}
