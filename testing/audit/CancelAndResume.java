import io.twoshape.client.OutcomeUnknownException;
import io.twoshape.client.TableClient;
import io.twoshape.client.TwoshapeClient;
import io.twoshape.client.TwoshapeException;
import io.twoshape.client.WriteResult;
import io.twoshape.core.row.Row;

// Abandons and resumes writes until standard input ends. The argument is the cluster directory.
// Each thread writes the values 1, 2, 3, ... to its own row, and prints one JSON line per call.

static final int THREAD_COUNT = 12;
static final List<String> METHODS = List.of("wait", "cancel", "interrupt", "timeout", "resume");

volatile boolean isRunning = true;

void main(String[] arguments) throws Exception {
  var builder = TwoshapeClient.builder().clusterDirectory(Path.of(arguments[0]));
  try (var client = builder.timeout(Duration.ofSeconds(60)).connect();
      var executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
    var table = client.getTable("shipments", "v1");
    var futures =
        IntStream.range(0, THREAD_COUNT)
            .mapToObj(index -> executor.submit(() -> runCalls(table, "java-" + index)))
            .toList();
    System.in.readAllBytes();
    isRunning = false;
    for (var future : futures) {
      future.get();
    }
  }
}

Void runCalls(TableClient table, String key) throws InterruptedException {
  var random = ThreadLocalRandom.current();
  for (long value = 1; isRunning; value++) {
    String method = METHODS.get(random.nextInt(METHODS.size()));
    Duration delay = Duration.ofNanos(1L << random.nextInt(10, 27));
    try {
      WriteResult result = writeRow(table, key, Row.of("weight_grams", value), method, delay);
      printCall(key, method, value, "applied", result.version());
    } catch (TwoshapeException | CancellationException | ExecutionException e) {
      Throwable cause = e instanceof ExecutionException ? e.getCause() : e;
      printCall(key, method, value, cause.getClass().getSimpleName(), 0);
      if (random.nextInt(4) > 0) {
        continue; // The next write races with the abandoned one.
      }
    }
    Thread.sleep(random.nextInt(60));
    table.get(key).ifPresentOrElse(
        row -> printCall(key, "read", (Long) row.columns().get("weight_grams"), "read", row.version()),
        () -> printCall(key, "read", 0, "read", 0));
  }
  return null;
}

WriteResult writeRow(TableClient table, String key, Row row, String method, Duration delay)
    throws InterruptedException, ExecutionException {
  switch (method) {
    case "cancel" -> {
      var future = table.async().put(key, row);
      LockSupport.parkNanos(delay.toNanos() - 10_000);
      future.cancel(true);
      return future.get();
    }
    case "interrupt" -> {
      var task = new FutureTask<>(() -> table.put(key, row));
      Thread thread = Thread.ofPlatform().start(task);
      thread.join(delay);
      thread.interrupt();
      return task.get();
    }
    case "timeout", "resume" -> {
      try {
        return table.withTimeout(delay.plusMillis(1)).put(key, row);
      } catch (OutcomeUnknownException e) {
        if (method.equals("timeout")) {
          throw e;
        }
        // If the write has applied, this read has the version that resume must return.
        table.get(key).ifPresent(read -> printCall(
            key, "read_before_resume", (Long) read.columns().get("weight_grams"), "read", read.version()));
        return table.resume(e);
      }
    }
    default -> {
      return table.put(key, row);
    }
  }
}

void printCall(String key, String method, long value, String outcome, long version) {
  IO.println(
      "{\"row\":\"%s\",\"method\":\"%s\",\"value\":%d,\"outcome\":\"%s\",\"version\":%d}"
          .formatted(key, method, value, outcome, version));
}
