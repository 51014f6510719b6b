package io.twoshape.store.state;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.ShapeDefinitions;
import io.twoshape.core.schema.Table;
import io.twoshape.store.storage.CompiledPlan;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** An epoch, with the record mappers of its tables. */
public final class Catalog {
  private static final int NO_TABLE = -1;

  private final Epoch epoch;
  private final EpochSummary summary;
  private final int lossCountingTableId;
  private final boolean hasMappers;
  private final Map<Integer, CompiledTable> tablesById;

  /** Equal tables of different epochs share one instance. */
  private record CompiledTable(CompiledPlan plan, Map<String, Long> definitionIdsByShape) {
    static CompiledTable compile(Table table) {
      Map<String, Long> ids = new HashMap<>();
      table
          .getReadableShapes()
          .forEach(shape -> ids.putIfAbsent(shape.name(), ShapeDefinitions.computeId(shape)));
      return new CompiledTable(new CompiledPlan(table), ids);
    }
  }

  private Catalog(Epoch epoch, Map<Integer, CompiledTable> tablesById) {
    this.epoch = epoch;
    this.summary = epoch.summarize();
    this.tablesById = tablesById;
    this.hasMappers = tablesById.values().stream().allMatch(table -> table.plan.hasMapper());
    this.lossCountingTableId =
        epoch.phase().compareTo(Phase.BACKFILL) >= 0 && Transitions.isMigrating(epoch)
            ? Transitions.findChangingTable(epoch)
                .filter(Table::hasTwoReadableShapes)
                .map(Table::id)
                .orElse(NO_TABLE)
            : NO_TABLE;
  }

  public Epoch getEpoch() {
    return epoch;
  }

  public EpochSummary getSummary() {
    return summary;
  }

  /** Returns the definition id of one of this epoch's readable shapes. */
  public long getDefinitionId(Table table, Shape shape) {
    return Objects.requireNonNull(getCompiled(table).definitionIdsByShape.get(shape.name()));
  }

  /** Returns whether this epoch counts the table's lossy rows: from backfill until contract. */
  public boolean countsLossyRows(int tableId) {
    return tableId == lossCountingTableId;
  }

  /** Returns the mapper of one of this epoch's tables. */
  public RecordMapper getMapper(Table table) {
    return getCompiled(table).plan.getMapper();
  }

  /** Returns false if a plan needs a translator that this node lacks. */
  public boolean hasMappers() {
    return hasMappers;
  }

  /** Throws a plan's error unless {@link #hasMappers}. */
  public void requireMappers() {
    if (!hasMappers) {
      epoch.tables().forEach(this::getMapper);
    }
  }

  /** Returns this epoch without the tables that it shares with {@code previous}. */
  public Epoch computeDelta(Catalog previous) {
    return epoch.withTables(
        epoch.tables().stream()
            .filter(table -> !getCompiled(table).equals(previous.tablesById.get(table.id())))
            .toList());
  }

  private CompiledTable getCompiled(Table table) {
    return Objects.requireNonNull(tablesById.get(table.id()));
  }

  /**
   * Shares compiled plans among a node's shards and across epochs, so a cutover compiles nothing.
   */
  public static final class Cache {
    private static final int SPARE_MAPPER_COUNT = 16;

    private final LinkedHashMap<Table, CompiledTable> mappers =
        new LinkedHashMap<>(16, 0.75f, true);
    private Catalog latest = new Catalog(Epoch.INITIAL, Map.of());

    public Catalog getCatalog(Epoch epoch) {
      if (latest.epoch.number() != epoch.number()) {
        // One shared list makes the next comparison an identity test.
        latest =
            epoch.tables().equals(latest.epoch.tables())
                ? new Catalog(epoch.withTables(latest.epoch.tables()), latest.tablesById)
                : new Catalog(epoch, compileTables(epoch));
      }
      return latest;
    }

    private Map<Integer, CompiledTable> compileTables(Epoch epoch) {
      Map<Integer, CompiledTable> tablesById = new HashMap<>();
      for (Table table : epoch.tables()) {
        tablesById.put(table.id(), mappers.computeIfAbsent(table, CompiledTable::compile));
      }
      while (mappers.size() > epoch.tables().size() + SPARE_MAPPER_COUNT) {
        mappers.pollFirstEntry();
      }
      return tablesById;
    }
  }
}
