package io.twoshape.store.storage;

import io.twoshape.lsm.SortedStore;
import io.twoshape.lsm.SortedStores;
import org.jspecify.annotations.Nullable;

/**
 * A store that is created on first use, so a background thread can take that cost before the event
 * loop needs it.
 */
final class Generation {
  private final SortedStores stores;
  private final String name;
  private volatile @Nullable SortedStore store;

  Generation(SortedStores stores, String name) {
    this.stores = stores;
    this.name = name;
  }

  String getName() {
    return name;
  }

  SortedStore getStore() {
    SortedStore current = store;
    return current != null ? current : createStore();
  }

  /** Returns the store without blocking, or null if it does not exist yet. */
  @Nullable SortedStore findStore() {
    return store;
  }

  /** Opens the existing store, and returns false if it is missing or corrupt. */
  synchronized boolean openExisting() {
    if (store == null) {
      store = stores.open(name);
    }
    return store != null;
  }

  synchronized void delete() {
    SortedStore current = store;
    if (current != null) {
      current.close();
    }
    stores.delete(name);
  }

  private synchronized SortedStore createStore() {
    SortedStore current = store;
    if (current == null) {
      current = stores.create(name);
      store = current;
    }
    return current;
  }
}
