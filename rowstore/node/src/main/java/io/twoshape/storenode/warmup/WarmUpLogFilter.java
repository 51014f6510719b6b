package io.twoshape.storenode.warmup;

import java.util.List;
import org.slf4j.ILoggerFactory;
import org.slf4j.Logger;
import org.slf4j.simple.SimpleLogger;
import org.slf4j.simple.SimpleLoggerFactory;
import org.slf4j.simple.SimpleServiceProvider;

/**
 * A node's SLF4J provider. Its loggers are disabled on the threads of a {@link JitWarmUp}, whose
 * epochs and elections would look like the cluster's own.
 */
public final class WarmUpLogFilter extends SimpleServiceProvider {
  /** Selects this provider, without SLF4J's notice that it was selected. */
  static final List<String> JVM_OPTIONS =
      List.of(
          "-Dslf4j.provider=" + WarmUpLogFilter.class.getName(), "-Dslf4j.internal.verbosity=WARN");

  private static final class FilteredLogger extends SimpleLogger {
    private static final long serialVersionUID = 1L;

    FilteredLogger(String name) {
      super(name);
    }

    @Override
    protected boolean isLevelEnabled(int level) {
      return super.isLevelEnabled(level)
          && !Thread.currentThread().getName().startsWith(JitWarmUp.THREAD_NAME);
    }
  }

  private final ILoggerFactory loggerFactory =
      new SimpleLoggerFactory() {
        @Override
        protected Logger createLogger(String name) {
          return new FilteredLogger(name);
        }
      };

  @Override
  public ILoggerFactory getLoggerFactory() {
    return loggerFactory;
  }
}
