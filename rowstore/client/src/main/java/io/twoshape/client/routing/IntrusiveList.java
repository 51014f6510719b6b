package io.twoshape.client.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A doubly linked list whose links are fields of its elements, so that adding and removing need no
 * allocation or hashing. An element is in at most one list.
 */
class IntrusiveList<E extends IntrusiveList.Element<E>> {
  /** The links of one element. */
  abstract static class Element<E> {
    @Nullable E previous;
    @Nullable E next;
    boolean linked;
  }

  private @Nullable E first;
  private @Nullable E last;

  @Nullable E peekFirst() {
    return first;
  }

  boolean isEmpty() {
    return first == null;
  }

  void addLast(E element) {
    insertAfter(last, element);
  }

  /**
   * Inserts {@code element} into a list that is sorted by {@code order}, searching from the end.
   */
  void insertSorted(E element, Comparator<E> order) {
    E previous = last;
    while (previous != null && order.compare(previous, element) > 0) {
      previous = previous.previous;
    }
    insertAfter(previous, element);
  }

  private void insertAfter(@Nullable E previous, E element) {
    E next = previous == null ? first : previous.next;
    element.linked = true;
    element.previous = previous;
    element.next = next;
    if (previous == null) {
      first = element;
    } else {
      previous.next = element;
    }
    if (next == null) {
      last = element;
    } else {
      next.previous = element;
    }
  }

  /** Removes {@code element}, unless it has been removed already. */
  void remove(E element) {
    if (!element.linked) {
      return;
    }
    if (element.previous == null) {
      first = element.next;
    } else {
      element.previous.next = element.next;
    }
    if (element.next == null) {
      last = element.previous;
    } else {
      element.next.previous = element.previous;
    }
    element.linked = false;
    element.previous = null;
    element.next = null;
  }

  /** Visits the elements in order. {@code action} must not remove any. */
  void forEach(Consumer<E> action) {
    for (E element = first; element != null; element = element.next) {
      action.accept(element);
    }
  }

  /** Empties the list, and returns its former elements. */
  List<E> removeAll() {
    List<E> elements = copyElements();
    elements.forEach(this::remove);
    return elements;
  }

  List<E> copyElements() {
    List<E> elements = new ArrayList<>();
    forEach(elements::add);
    return elements;
  }
}
