package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import java.util.Iterator;
import java.util.List;

/** Reads and verifies whole sections. Each result is valid until the next read. */
final class SectionReader {
  private byte[] buffer = new byte[0];

  static Iterator<SectionContent> iterateSections(RunFile file, List<Section> sections) {
    SectionReader reader = new SectionReader();
    return sections.stream().map(section -> reader.readSection(file, section)).iterator();
  }

  SectionContent readSection(RunFile file, Section section) {
    Section.Extent extent = section.getExtent();
    int length = extent.computeBytes();
    if (buffer.length < length) {
      // Sections differ slightly in size.
      buffer = new byte[length + length / 16];
    }
    file.readFully(extent.position(), buffer, length);
    SectionContent content = new SectionContent(extent, ByteSlice.of(buffer, 0, length));
    file.requireChecksumMatch(content.isIntact(), extent.position());
    return content;
  }
}
