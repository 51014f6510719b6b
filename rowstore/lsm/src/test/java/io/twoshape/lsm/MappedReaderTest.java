package io.twoshape.lsm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class MappedReaderTest {
  private long mappedBytesMax = 150;
  private final LsmSettings settings =
      LsmSettings.forMemory(1 << 20, 1 << 20).withMappedBytesMax(() -> mappedBytesMax);
  private final SimulatedNode node = new SimulatedNode(1, settings);
  private final StoreDirectory directory =
      new StoreDirectory(node.disk, node.process.getLoop(), settings);
  private final MappedReader first = createReader("first");
  private final MappedReader second = createReader("second");

  @Test
  void fileIsMappedOnlyOnceItFitsTheBudget() {
    assertThat(readLastByteRepeatedly(first, 100)).isTrue();
    assertThat(readLastByteRepeatedly(second, 100)).isFalse();

    first.unmapFile();

    assertThat(readLastByteRepeatedly(second, 100)).isTrue();
  }

  @Test
  void idleFileIsUnmappedWhenTheBudgetShrinks() {
    assertThat(readLastByteRepeatedly(first, 100)).isTrue();
    mappedBytesMax = 50;
    readLastByteRepeatedly(second, 40);
    node.finishBackgroundTasks();

    assertThat(readLastByteRepeatedly(first, 100)).isFalse();
    assertThat(readLastByteRepeatedly(second, 40)).isTrue();
  }

  @Test
  void extendedFileIsMappedAgain() {
    assertThat(readLastByteRepeatedly(first, 60)).isTrue();
    assertThatThrownBy(() -> first.tryReadCached(99, new byte[1], 1))
        .isInstanceOf(NotCachedException.class);

    assertThat(readLastByteRepeatedly(first, 100)).isTrue();
  }

  private MappedReader createReader(String fileName) {
    byte[] content = new byte[100];
    IntStream.range(0, content.length).forEach(index -> content[index] = (byte) index);
    node.disk.replaceFile(fileName, content);
    return new MappedReader(directory, fileName);
  }

  /** Returns whether the mapping served the last read. */
  private static boolean readLastByteRepeatedly(MappedReader reader, int fileBytes) {
    reader.mapFile(fileBytes);
    IntStream.range(0, 300).forEach(_ -> reader.tryReadCached(fileBytes - 1, new byte[1], 1));
    byte[] target = new byte[1];
    boolean mapped = reader.tryReadCached(fileBytes - 1, target, target.length);
    assertThat(target).containsExactly(mapped ? fileBytes - 1 : 0);
    return mapped;
  }
}
