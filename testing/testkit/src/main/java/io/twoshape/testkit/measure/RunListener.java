package io.twoshape.testkit.measure;

/** Shows the progress of a run. Its methods are called from several threads. */
public interface RunListener {
  /** Reports the start of a stage or step. {@code note} may be empty. */
  void onStageStarted(String title, String note);

  /** Reports the current stage's progress. {@code fraction} is NaN if it is unknown. */
  void onProgress(double fraction, String detail);

  void onMessage(String message);
}
