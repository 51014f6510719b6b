package io.twoshape.plan;

/** How the new version reaches its shape in a SQL database. The row store has no such choice. */
public enum Access {
  /** Both versions use the table, in which the new columns have their final names. */
  TABLE,
  /** The new version's search_path leads to a view with the table's name. */
  VIEW
}
