package io.twoshape.ormapps;

import jakarta.persistence.GeneratedValue;
import jakarta.persistence.Id;
import jakarta.persistence.MappedSuperclass;
import jakarta.persistence.SequenceGenerator;

/** Each version adds the attributes {@code customer} and {@code total}, which queries name. */
@MappedSuperclass
abstract class AbstractOrder {
  @Id
  @GeneratedValue(generator = "orders_seq")
  @SequenceGenerator(name = "orders_seq")
  long id;

  int quantity;

  abstract void assignRow(OrderRow row);

  abstract OrderRow toRow();
}
