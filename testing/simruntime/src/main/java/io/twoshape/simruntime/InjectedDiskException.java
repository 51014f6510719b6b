package io.twoshape.simruntime;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A disk error that a test asked for. It crashes the process whose task it escapes. */
public final class InjectedDiskException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  public InjectedDiskException(String operation) {
    super("injected failure of " + operation, new IOException("input/output error"));
  }
}
