package io.twoshape.simruntime;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/** Holds back the messages that match a predicate when they are sent. */
public final class MessageFilter {
  private final SimNetwork network;
  private final Predicate<Envelope> predicate;
  private final boolean retainsMessages;
  private final List<HeldMessage> heldMessages = new ArrayList<>();
  private int matchCount;

  private record HeldMessage(Envelope envelope, Runnable transmission) {}

  MessageFilter(SimNetwork network, Predicate<Envelope> predicate, boolean retainsMessages) {
    this.network = network;
    this.predicate = predicate;
    this.retainsMessages = retainsMessages;
  }

  boolean intercept(Envelope envelope, Runnable transmission) {
    if (!predicate.test(envelope)) {
      return false;
    }
    matchCount++;
    if (retainsMessages) {
      heldMessages.add(new HeldMessage(envelope, transmission));
    }
    return true;
  }

  public int getMatchCount() {
    return matchCount;
  }

  public List<Envelope> getHeld() {
    return heldMessages.stream().map(HeldMessage::envelope).toList();
  }

  /** Lets later messages pass. Those already held stay held. */
  public void remove() {
    network.removeFilter(this);
  }

  /** Removes the filter and transmits the held messages in order. */
  public void release() {
    remove();
    releaseMatching(envelope -> true);
  }

  /** Transmits the held messages that match {@code selection}. The filter stays installed. */
  public void releaseMatching(Predicate<Envelope> selection) {
    for (Iterator<HeldMessage> iterator = heldMessages.iterator(); iterator.hasNext(); ) {
      HeldMessage message = iterator.next();
      if (selection.test(message.envelope())) {
        iterator.remove();
        message.transmission().run();
      }
    }
  }
}
