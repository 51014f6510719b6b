package io.twoshape.raft.log;

/** One group's term, vote and removal. Changes are visible at once and become durable later. */
public final class HardStateStore {
  private final int groupId;
  private final WriteAheadLog writeAheadLog;
  private HardState state;

  HardStateStore(int groupId, WriteAheadLog writeAheadLog, HardState state) {
    this.groupId = groupId;
    this.writeAheadLog = writeAheadLog;
    this.state = state;
  }

  public long getTerm() {
    return state.term();
  }

  public int getVotedFor() {
    return state.votedFor();
  }

  public boolean isDeleted() {
    return state.deleted();
  }

  /** Returns the latest committed state known to exclude this node, or an empty summary. */
  public LogSummary getRemoval() {
    return state.removal();
  }

  public void storeVote(long term, int votedFor) {
    storeState(new HardState(term, votedFor, false, getRemoval()));
    // A follower answers in a new term without waiting for the sync.
    writeAheadLog.notifyPromiseListener();
  }

  public void rewriteState() {
    storeState(state);
  }

  public void storeRemoval(LogSummary removal) {
    storeState(
        new HardState(getTerm(), getVotedFor(), isDeleted(), getRemoval().selectLater(removal)));
  }

  void storeDeleted(boolean deleted) {
    storeState(new HardState(getTerm(), getVotedFor(), deleted, getRemoval()));
  }

  LogRecord createRecord() {
    return new LogRecord.StateStored(groupId, state);
  }

  private void storeState(HardState newState) {
    // A segment that this append starts repeats the earlier state, so the field changes afterwards.
    writeAheadLog.append(new LogRecord.StateStored(groupId, newState));
    state = newState;
  }
}
