package io.twoshape.ycsb;

import io.twoshape.client.TableClient;
import io.twoshape.client.TwoshapeClient;
import io.twoshape.client.TwoshapeException;
import io.twoshape.core.row.Row;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Vector;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;
import site.ycsb.StringByteIterator;

/** Maps YCSB fields to text columns. Each YCSB thread is a separate client. */
public final class TwoshapeBinding extends DB {
  private static final Logger LOG = LoggerFactory.getLogger(TwoshapeBinding.class);

  private @Nullable TwoshapeClient client;
  private String shape = "v1";

  @Override
  public void init() throws DBException {
    shape = getProperties().getProperty("twoshape.shape", shape);
    Path directory = Path.of(getProperties().getProperty("twoshape.dir", ".twoshape"));
    try {
      client =
          TwoshapeClient.builder()
              .clusterDirectory(directory)
              .name(getProperties().getProperty("twoshape.name", "ycsb"))
              .connect();
    } catch (TwoshapeException | IllegalArgumentException e) {
      throw new DBException(e);
    }
  }

  @Override
  public void cleanup() {
    if (client != null) {
      client.close();
    }
  }

  @Override
  public Status read(
      String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
    return executeRequest(
        table,
        rows ->
            rows.get(key)
                .map(found -> copyFields(found.columns(), fields, result))
                .orElse(Status.NOT_FOUND));
  }

  /** Not supported: rows are sharded by hash, so a table has no global key order. */
  @Override
  @SuppressWarnings("NonApiType") // YCSB fixes the signature.
  public Status scan(
      String table,
      String startKey,
      int rowCount,
      @Nullable Set<String> fields,
      Vector<HashMap<String, ByteIterator>> result) {
    return Status.NOT_IMPLEMENTED;
  }

  @Override
  public Status update(String table, String key, Map<String, ByteIterator> values) {
    return executeWrite(table, rows -> rows.patch(key, toRow(values)));
  }

  @Override
  public Status insert(String table, String key, Map<String, ByteIterator> values) {
    return executeWrite(table, rows -> rows.put(key, toRow(values)));
  }

  @Override
  public Status delete(String table, String key) {
    return executeWrite(table, rows -> rows.delete(key));
  }

  private static Row toRow(Map<String, ByteIterator> values) {
    return Row.copyOf(StringByteIterator.getStringMap(values));
  }

  private static Status copyFields(
      Row row, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
    row.toMap()
        .forEach(
            (name, value) -> {
              if (value != null && (fields == null || fields.contains(name))) {
                result.put(name, new StringByteIterator(value.toString()));
              }
            });
    return Status.OK;
  }

  private Status executeWrite(String table, Consumer<TableClient> write) {
    return executeRequest(
        table,
        rows -> {
          write.accept(rows);
          return Status.OK;
        });
  }

  private Status executeRequest(String table, Function<TableClient, Status> request) {
    try {
      return request.apply(
          Objects.requireNonNull(client, "init was not called").getTable(table, shape));
    } catch (TwoshapeException e) {
      LOG.warn("{}", e.getMessage());
      return switch (e.getCode()) {
        case NOT_FOUND -> Status.NOT_FOUND;
        case UNAVAILABLE, OVERLOADED -> Status.SERVICE_UNAVAILABLE;
        default -> Status.ERROR;
      };
    }
  }
}
