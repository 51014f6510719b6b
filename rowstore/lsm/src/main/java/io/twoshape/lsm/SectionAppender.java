package io.twoshape.lsm;

/** A writer that also takes sections that another store has encoded. */
interface SectionAppender extends RunWriter {
  /** Appends intact sections unchanged. Their keys must follow all earlier ones. */
  void appendGroup(SectionGroup group);
}
