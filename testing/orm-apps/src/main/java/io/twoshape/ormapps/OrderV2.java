package io.twoshape.ormapps;

import jakarta.persistence.CheckConstraint;
import jakarta.persistence.Entity;
import jakarta.persistence.Index;
import jakarta.persistence.Table;

@Entity(name = "Order")
@Table(
    name = "orders",
    indexes = @Index(name = "orders_by_customer", columnList = "customer_name"),
    check = @CheckConstraint(name = "positive_cents", constraint = "total_cents >= 0"))
class OrderV2 extends CentsOrder {}
