package io.twoshape.core.row;

import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Utf8;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Immutable column values by name, without the key. A value is a String, Long, Double, Boolean,
 * {@link Bytes} or null; a null column differs from an absent one. Equality ignores column order.
 */
public final class Row {
  public static final Row EMPTY = builder().build();
  public static final Codec<Row> CODEC =
      Codec.of(Row::write, input -> new Row(EncodedRow.read(input)));

  private static final int TYPICAL_COLUMN_BYTES = 96;

  private record Columns(String[] names, @Nullable Object[] values) {
    int findIndex(String name) {
      return Row.findIndex(names, names.length, name);
    }
  }

  // Exactly one of these two is set.
  private final @Nullable Columns built;
  private final @Nullable EncodedRow encoded;

  /**
   * Set on first use. Its fields are final, so a race between threads only repeats the decoding.
   */
  private @Nullable Columns decoded;

  private Row(Columns built) {
    this.built = built;
    this.encoded = null;
  }

  Row(EncodedRow encoded) {
    this.built = null;
    this.encoded = encoded;
  }

  public static Builder builder() {
    return new Builder();
  }

  public static Row of(String name, @Nullable Object value) {
    return builder().set(name, value).build();
  }

  public static Row copyOf(Map<String, ? extends @Nullable Object> columns) {
    Builder builder = builder();
    columns.forEach(builder::set);
    return builder.build();
  }

  public int size() {
    return getColumns().names.length;
  }

  public String getName(int index) {
    return getColumns().names[index];
  }

  public @Nullable Object getValue(int index) {
    return getColumns().values[index];
  }

  public boolean contains(String name) {
    return getColumns().findIndex(name) >= 0;
  }

  /** Returns the value of column {@code name}, or null if it is null or absent. */
  public @Nullable Object get(String name) {
    int index = getColumns().findIndex(name);
    return index < 0 ? null : getValue(index);
  }

  public @Nullable String getText(String name) {
    return (String) get(name);
  }

  /** Returns whether the row is in its wire form, so that sending it only copies bytes. */
  public boolean isEncoded() {
    return encoded != null;
  }

  /** Returns an equal row in its wire form, or throws {@link RefusalException} if none is equal. */
  public Row encode() {
    if (encoded != null) {
      return this;
    }
    if (size() > Limits.COLUMN_COUNT_MAX) {
      throw new RefusalException(
          ErrorCode.TOO_LARGE,
          "row has " + size() + " columns; the limit is " + Limits.COLUMN_COUNT_MAX);
    }
    for (int i = 0; i < size(); i++) {
      validateValue(getName(i), getValue(i));
    }
    return new Row(toEncodedRow());
  }

  private static void validateValue(String column, @Nullable Object value) {
    if (value instanceof String text) {
      if (Utf8.hasUnpairedSurrogate(text)) {
        throw new RefusalException(
            ErrorCode.BAD_REQUEST, "column '" + column + "' contains an unpaired surrogate");
      }
    } else if (!(value == null
        || value instanceof Long
        || value instanceof Double
        || value instanceof Boolean
        || value instanceof Bytes)) {
      throw new RefusalException(
          ErrorCode.BAD_REQUEST,
          "column '"
              + column
              + "' has type "
              + value.getClass().getTypeName()
              + "; expected String, Long, Double, Boolean or Bytes");
    }
  }

  /** Returns the size of the columns in the wire form. */
  public int measureEncodedBytes() {
    return toEncodedRow().content().length;
  }

  public Builder toBuilder() {
    return builder().setAll(this);
  }

  public Map<String, @Nullable Object> toMap() {
    Map<String, @Nullable Object> map = new LinkedHashMap<>();
    for (int i = 0; i < size(); i++) {
      map.put(getName(i), getValue(i));
    }
    return map;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    if (!(other instanceof Row row) || row.size() != size()) {
      return false;
    }
    for (int i = 0; i < size(); i++) {
      int index = row.getColumns().findIndex(getName(i));
      if (index < 0 || !Objects.equals(getValue(i), row.getValue(index))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public int hashCode() {
    int hash = 0;
    for (int i = 0; i < size(); i++) {
      Object value = getValue(i);
      hash +=
          (getName(i).hashCode() | 1) * (31 * Objects.hashCode(value) + (value == null ? 1 : 2));
    }
    return hash;
  }

  /** Names the columns only: values are personal data and must not reach a log. */
  @Override
  public String toString() {
    return "Row" + Arrays.toString(getColumns().names);
  }

  private Columns getColumns() {
    Columns columns = built != null ? built : decoded;
    if (columns == null) {
      columns = Objects.requireNonNull(encoded).decode().buildColumns();
      decoded = columns;
    }
    return columns;
  }

  private static int findIndex(String[] names, int size, String name) {
    for (int i = 0; i < size; i++) {
      if (names[i].equals(name)) {
        return i;
      }
    }
    return -1;
  }

  private EncodedRow toEncodedRow() {
    if (encoded != null) {
      return encoded;
    }
    ByteWriter output = new ByteWriter(TYPICAL_COLUMN_BYTES * size());
    for (int i = 0; i < size(); i++) {
      output.writeString(getName(i));
      Values.write(output, getValue(i));
    }
    return new EncodedRow(size(), output.toByteArray());
  }

  private static void write(ByteWriter output, Row row) {
    row.toEncodedRow().write(output);
  }

  /** Collects columns. Setting a name again replaces its value. */
  public static final class Builder {
    private String[] names = new String[16];
    private @Nullable Object[] values = new Object[16];
    private int size;

    private Builder() {}

    /** Sets one column. An Integer is widened to a Long. */
    public Builder set(String name, @Nullable Object value) {
      int index = findIndex(names, size, name);
      if (index < 0) {
        if (size == names.length) {
          names = Arrays.copyOf(names, size * 2);
          values = Arrays.copyOf(values, size * 2);
        }
        index = size++;
        names[index] = name;
      }
      values[index] = value instanceof Integer number ? Long.valueOf(number.longValue()) : value;
      return this;
    }

    public Builder setAll(Row row) {
      for (int i = 0; i < row.size(); i++) {
        set(row.getName(i), row.getValue(i));
      }
      return this;
    }

    public Row build() {
      return new Row(buildColumns());
    }

    private Columns buildColumns() {
      return new Columns(Arrays.copyOf(names, size), Arrays.copyOf(values, size));
    }
  }
}
