package io.twoshape.testkit.data;

import io.twoshape.core.row.Row;
import org.jspecify.annotations.Nullable;

/** An address in the columns of shape {@code v2}. */
public record PostalAddress(
    String street,
    @Nullable String unit,
    String city,
    @Nullable String region,
    String postalCode,
    @Nullable String country) {
  /** Sets every address column of shape {@code v2}, which also clears {@code address_unparsed}. */
  public Row.Builder addTo(Row.Builder row) {
    return row.set("street", street)
        .set("unit", unit)
        .set("city", city)
        .set("region", region)
        .set("postal_code", postalCode)
        .set("country", country)
        .set("address_unparsed", null);
  }
}
