package io.twoshape.checker.format;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.HistoryHeader;
import io.twoshape.checker.history.Outcome;
import io.twoshape.checker.model.HistoryModel;
import io.twoshape.core.cluster.Site;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Writes one binary history file. It is thread-safe, so a process needs only one. */
public final class HistoryRecorder implements Closeable {
  private static final int BATCH_BYTES = 128 << 10;

  // 128 MiB absorb a disk stall of several seconds at full load before callers have to wait.
  private static final int QUEUED_BATCH_COUNT_MAX = 1024;

  private static final int STRIPE_COUNT = 64;

  /** What a thread records into, under the stripe's lock. Threads rarely share one. */
  private record Stripe(EntryEncoder encoder, Map<EpochAtSite, EpochWrites> epochWrites) {}

  private record EpochAtSite(long epoch, Site site) {}

  private final HistoryHeader header;
  private final HistoryModel model;
  private final BlockAppender appender;
  private final @Nullable ExecutorService appenderThread;
  private final BlockAssembler assembler;
  private final Stripe[] stripes = new Stripe[STRIPE_COUNT];
  private final List<Event.Step> steps = new CopyOnWriteArrayList<>();
  private final List<Event.Audit> audits = new CopyOnWriteArrayList<>();
  private volatile boolean closed;

  HistoryRecorder(
      HistoryHeader header,
      HistoryModel model,
      OutputStream output,
      @Nullable ExecutorService appenderThread) {
    this.header = header;
    this.model = model;
    this.appender = new BlockAppender(output);
    this.appenderThread = appenderThread;
    assembler = new BlockAssembler(appender);
    Arrays.setAll(stripes, _ -> new Stripe(new EntryEncoder(model), new LinkedHashMap<>()));
  }

  /** Creates or replaces {@code file}. It can be checked only after {@link #close}. */
  public static HistoryRecorder create(Path file, HistoryHeader header) throws IOException {
    HistoryModel model = new HistoryModel(header);
    // Unlike a channel, a FileOutputStream survives the interruption of a recording thread.
    return new HistoryRecorder(
        header,
        model,
        new FileOutputStream(file.toFile()),
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(QUEUED_BATCH_COUNT_MAX),
            Thread.ofPlatform().name("history-appender").daemon().factory(),
            new ThreadPoolExecutor.CallerRunsPolicy()));
  }

  /** Records {@code events} in memory, on the calling thread. */
  public static History recordInMemory(HistoryHeader header, List<? extends Event> events)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    HistoryModel model = new HistoryModel(header);
    try (HistoryRecorder recorder = new HistoryRecorder(header, model, output, null)) {
      events.forEach(recorder::record);
    }
    return new History(List.of(HistoryFile.wrapBytes(output.toByteArray())), model);
  }

  /**
   * Appends {@code event}.
   *
   * @throws IllegalArgumentException if it names an unknown table, shape or column, or ends before
   *     it starts
   */
  public void record(Event event) {
    if (closed) {
      throw new IllegalStateException("the history recorder is closed");
    }
    Stripe stripe = stripes[(int) (Thread.currentThread().threadId() % STRIPE_COUNT)];
    synchronized (stripe) {
      switch (event) {
        case Event.Read read -> stripe.encoder.encodeRead(read);
        case Event.Write write -> recordWrite(stripe, write);
        case Event.Load load -> stripe.encoder.encodeLoad(load);
        case Event.AuditRow row -> stripe.encoder.encodeAuditRow(row);
        case Event.RefusedRead read -> stripe.encoder.encodeRefusedRead(read);
        case Event.Step step -> addStep(step);
        case Event.Audit audit -> addAudit(audit);
      }
      flushBatch(stripe.encoder, BATCH_BYTES);
    }
  }

  /** Completes the file. Every call of {@link #record} must have returned. */
  @Override
  public synchronized void close() throws IOException {
    if (closed) {
      return;
    }
    closed = true;
    Map<EpochAtSite, EpochWrites> epochWrites = new LinkedHashMap<>();
    for (Stripe stripe : stripes) {
      synchronized (stripe) {
        flushBatch(stripe.encoder, 1);
        stripe.epochWrites.values().forEach(writes -> addEpochWrites(epochWrites, writes));
      }
    }
    if (appenderThread != null) {
      appenderThread.close();
    }
    assembler.flushBlocks();
    appender.finishFile(
        blocks ->
            new Footer(
                header,
                PartitionRange.ALL,
                steps,
                audits,
                List.copyOf(epochWrites.values()),
                blocks));
  }

  private static void recordWrite(Stripe stripe, Event.Write write) {
    stripe.encoder.encodeWrite(write);
    if (write.outcome() instanceof Outcome.Acknowledged reply && reply.hasEpoch()) {
      addEpochWrites(
          stripe.epochWrites,
          new EpochWrites(
              reply.epoch(), reply.site(), 1, write.completedMicros(), write.sentMicros()));
    }
  }

  private void flushBatch(EntryEncoder encoder, int bytesMin) {
    if (encoder.getBatchBytes() >= bytesMin) {
      byte[] batch = encoder.takeBatch();
      if (appenderThread == null) {
        assembler.addBatch(batch);
      } else {
        appenderThread.execute(() -> assembler.addBatch(batch));
      }
    }
  }

  private static void addEpochWrites(Map<EpochAtSite, EpochWrites> totals, EpochWrites writes) {
    totals.merge(new EpochAtSite(writes.epoch(), writes.site()), writes, EpochWrites::mergeWith);
  }

  private void addStep(Event.Step step) {
    EntryEncoder.validateInterval(step.sentMicros(), step.completedMicros());
    if (step.planNumber() != 0 && model.findPlan(step.planNumber()) == null) {
      throw new IllegalArgumentException("the header has no plan " + step.planNumber());
    }
    steps.add(step);
  }

  private void addAudit(Event.Audit audit) {
    EntryEncoder.validateInterval(audit.sentMicros(), audit.completedMicros());
    var _ = model.getShape(audit.table(), audit.shape());
    audits.add(audit);
  }
}
