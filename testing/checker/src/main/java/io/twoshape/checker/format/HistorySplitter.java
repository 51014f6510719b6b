package io.twoshape.checker.format;

import io.twoshape.plan.input.InvalidInputException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Splits a history file by key, so that several machines can share its check. */
public final class HistorySplitter {
  private HistorySplitter() {}

  /** Writes {@code 1.history} to {@code sliceCount.history} into {@code outputDirectory}. */
  public static void splitFile(Path path, int sliceCount, Path outputDirectory) throws IOException {
    if (!HistoryFile.isBinary(path)) {
      throw new InvalidInputException(path.toString(), 0, "only a binary history can be split");
    }
    try (HistoryFile file = HistoryFile.open(path.toString(), path)) {
      List<PartitionRange> ranges = file.getFooter().partitions().divideInto(sliceCount);
      Files.createDirectories(outputDirectory);
      for (int index = 0; index < sliceCount; index++) {
        Path slice = outputDirectory.resolve((index + 1) + ".history");
        try (OutputStream output = Files.newOutputStream(slice, StandardOpenOption.CREATE_NEW)) {
          copySlice(file, ranges.get(index), new BlockAppender(output));
        }
      }
    }
  }

  private static void copySlice(HistoryFile file, PartitionRange range, BlockAppender appender)
      throws IOException {
    Footer footer = file.getFooter();
    for (Footer.Block block : footer.blocks()) {
      if (range.containsPartition(block.partition())) {
        appender.appendBlock(block.partition(), file.readBlock(block));
      }
    }
    appender.finishFile(
        blocks ->
            new Footer(
                footer.header(),
                range,
                footer.steps(),
                footer.audits(),
                footer.epochWrites(),
                blocks));
  }
}
