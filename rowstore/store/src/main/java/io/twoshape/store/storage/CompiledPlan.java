package io.twoshape.store.storage;

import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.input.InvalidInputException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A table's mapper, or why it has none. An outdated replica may name a translator that has been
 * removed since, so only the use of such a plan is an error.
 */
public final class CompiledPlan {
  private @Nullable RecordMapper mapper;
  private @Nullable InvalidInputException failure;

  public CompiledPlan(Table table) {
    try {
      mapper = RecordMappers.create(table);
    } catch (InvalidInputException e) {
      failure = e;
    }
  }

  public boolean hasMapper() {
    return mapper != null;
  }

  /** Throws the compilation's error unless {@link #hasMapper}. */
  public RecordMapper getMapper() {
    if (mapper == null) {
      throw Objects.requireNonNull(failure);
    }
    return mapper;
  }
}
