package io.twoshape.checker.format;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.HistoryHeader;
import io.twoshape.checker.model.HistoryModel;
import io.twoshape.plan.input.InvalidInputException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The merged files of one run. Every time that it returns is widened by its recorder's clock error,
 * so an order between two intervals holds in real time.
 */
public final class History implements Closeable {
  public static final int PARTITION_COUNT = 256;

  private record FileBlock(HistoryFile file, Footer.Block block) {}

  private final List<HistoryFile> files;
  private final HistoryModel model;
  private final List<Event.Step> steps = new ArrayList<>();
  private final Map<Integer, Event.Audit> audits = new TreeMap<>();
  private final List<EpochWrites> epochWrites = new ArrayList<>();
  private final Map<Integer, List<FileBlock>> blocksByPartition = new HashMap<>();

  History(List<HistoryFile> files, HistoryModel model) {
    this.files = files;
    this.model = model;
    HistoryHeader first = files.getFirst().getFooter().header();
    for (HistoryFile file : files) {
      HistoryHeader header = file.getFooter().header();
      if (!header.schemaText().equals(first.schemaText())
          || !header.planTexts().equals(first.planTexts())) {
        throw new InvalidInputException(
            file.getName(),
            0,
            "its schema or plans differ from those of " + files.getFirst().getName());
      }
      if (!file.getFooter().partitions().equals(getPartitions())) {
        throw new InvalidInputException(
            file.getName(),
            0,
            "it holds partitions %s, but %s holds %s"
                .formatted(
                    file.getFooter().partitions(), files.getFirst().getName(), getPartitions()));
      }
      mergeFooter(file, header.clockErrorMicros());
    }
  }

  /** Opens one or more files, each binary or JSON Lines. */
  public static History open(List<Path> paths) throws IOException {
    List<HistoryFile> files = new ArrayList<>();
    try {
      for (Path path : paths) {
        if (Files.isDirectory(path)) {
          throw new InvalidInputException(
              path.toString(), 0, "is a directory; name the history files in it");
        }
        files.add(
            HistoryFile.isBinary(path)
                ? HistoryFile.open(path.toString(), path)
                : convertJsonLines(path));
      }
      if (files.stream()
          .allMatch(
              file ->
                  file.getFooter().blocks().isEmpty()
                      && file.getFooter().partitions().equals(PartitionRange.ALL))) {
        throw new InvalidInputException(
            paths.getFirst().toString(), 0, "the history has no reads, writes or rows");
      }
      return new History(files, new HistoryModel(files.getFirst().getFooter().header()));
    } catch (IOException | RuntimeException e) {
      closeFiles(files);
      throw e;
    }
  }

  /** Returns a hash of {@code key} whose top byte is its partition. */
  public static long hashKey(String key) {
    return key.hashCode() * 0x9e3779b97f4a7c15L;
  }

  static int computePartition(String key) {
    return (int) (hashKey(key) >>> 56);
  }

  public PartitionRange getPartitions() {
    return files.getFirst().getFooter().partitions();
  }

  public HistoryModel getModel() {
    return model;
  }

  public List<Event.Step> getSteps() {
    return steps;
  }

  public Map<Integer, Event.Audit> getAuditsById() {
    return audits;
  }

  public List<EpochWrites> getEpochWrites() {
    return epochWrites;
  }

  public long getPartitionBytes(int partition) {
    return blocksByPartition.getOrDefault(partition, List.of()).stream()
        .mapToLong(located -> located.block().length())
        .sum();
  }

  /** Passes each entry of {@code partition}, with its key, to {@code consumer}. */
  public void readPartition(int partition, BiConsumer<String, EncodedEvent> consumer)
      throws IOException {
    for (FileBlock located : blocksByPartition.getOrDefault(partition, List.of())) {
      HistoryFile file = located.file();
      new BlockDecoder(
              model, file.readBlock(located.block()), file.getFooter().header().clockErrorMicros())
          .decodeEntries(consumer);
    }
  }

  @Override
  public void close() throws IOException {
    closeFiles(files);
  }

  private void mergeFooter(HistoryFile file, long errorMicros) {
    Footer footer = file.getFooter();
    footer.steps().forEach(step -> steps.add(step.widenInterval(errorMicros)));
    footer.epochWrites().forEach(writes -> epochWrites.add(writes.widenIntervals(errorMicros)));
    for (Event.Audit audit : footer.audits()) {
      if (audits.put(audit.auditId(), audit.widenInterval(errorMicros)) != null) {
        throw new InvalidInputException(
            file.getName(), 0, "audit id " + audit.auditId() + " is used twice");
      }
    }
    for (Footer.Block block : footer.blocks()) {
      blocksByPartition
          .computeIfAbsent(block.partition(), partition -> new ArrayList<>())
          .add(new FileBlock(file, block));
    }
  }

  private static HistoryFile convertJsonLines(Path path) throws IOException {
    Path converted = Files.createTempFile("twoshape-", ".history");
    try {
      JsonHistoryReader.convertFile(path, converted);
      return HistoryFile.open(path.toString(), converted, StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(converted);
      throw e;
    }
  }

  private static void closeFiles(List<HistoryFile> files) throws IOException {
    for (HistoryFile file : files) {
      file.close();
    }
  }
}
