package io.twoshape.store.state;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.ShapeDefinitions;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.RecordMappers;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** An epoch, with the record mappers of its tables. */
public final class Catalog {
  private static final int NO_TABLE = -1;

  private final Epoch epoch;
  private final EpochSummary summary;
  private final int lossCountingTableId;
  private final Map<Integer, RecordMapper> mappers = new HashMap<>();
  private final IdentityHashMap<Shape, Long> definitionIds = new IdentityHashMap<>();

  private Catalog(Epoch epoch) {
    this.epoch = epoch;
    this.summary = epoch.summarize();
    for (Table table : epoch.tables()) {
      table
          .getReadableShapes()
          .forEach(shape -> definitionIds.put(shape, ShapeDefinitions.computeId(shape)));
    }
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
  public long getDefinitionId(Shape shape) {
    return Objects.requireNonNull(definitionIds.get(shape));
  }

  /** Returns whether this epoch counts the table's lossy rows: from backfill until contract. */
  public boolean countsLossyRows(int tableId) {
    return tableId == lossCountingTableId;
  }

  /** Returns the mapper of one of this epoch's tables. */
  public RecordMapper getMapper(Table table) {
    return Objects.requireNonNull(mappers.get(table.id()));
  }

  /**
   * Shares compiled plans among a node's shards and across epochs, so a cutover compiles nothing.
   */
  public static final class Cache {
    private static final int SPARE_MAPPER_COUNT = 16;

    private final LinkedHashMap<Table, RecordMapper> mappers = new LinkedHashMap<>(16, 0.75f, true);
    private Catalog latest = new Catalog(Epoch.INITIAL);

    public Catalog getCatalog(Epoch epoch) {
      if (latest.epoch.number() != epoch.number()) {
        latest = new Catalog(epoch);
        for (Table table : epoch.tables()) {
          latest.mappers.put(table.id(), mappers.computeIfAbsent(table, RecordMappers::create));
        }
        while (mappers.size() > epoch.tables().size() + SPARE_MAPPER_COUNT) {
          mappers.pollFirstEntry();
        }
      }
      return latest;
    }
  }
}
