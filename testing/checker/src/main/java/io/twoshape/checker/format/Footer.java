package io.twoshape.checker.format;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.HistoryHeader;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * The events of a history file that belong to no key, and the index of its blocks.
 *
 * <pre>file = magic:7 version:1 block* footer footerLength:4 footerChecksum:4</pre>
 */
public record Footer(
    HistoryHeader header,
    PartitionRange partitions,
    List<Event.Step> steps,
    List<Event.Audit> audits,
    List<EpochWrites> epochWrites,
    List<Block> blocks) {
  static final byte[] MAGIC = "\0TSHIST".getBytes(StandardCharsets.US_ASCII);
  static final int FORMAT_VERSION = 2;
  static final int PREAMBLE_BYTES = MAGIC.length + 1;
  static final int TRAILER_BYTES = 2 * Integer.BYTES;
  static final Codec<Footer> CODEC = Codecs.derive(Footer.class);

  /** The location of one block of entries. */
  public record Block(int partition, long offset, int length, int checksum) {}
}
