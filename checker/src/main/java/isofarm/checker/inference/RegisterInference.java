package isofarm.checker.inference;

import static isofarm.history.table.History.NONE;

import isofarm.history.proof.EdgeType;
import isofarm.history.step.Outcome;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Infers edges on a register from two rules: the initial state precedes every write, and a write
 * follows each version that its transaction read before.
 */
final class RegisterInference {
  private static final int SEVERAL = -2;

  private final KeyContext context;
  private final History history;
  private final WriteSet successors;

  /** The transaction that may have committed a delete; {@code NONE} or {@code SEVERAL}. */
  private int deleter;

  RegisterInference(KeyContext context) {
    this.context = context;
    history = context.history;
    successors = new WriteSet(context);
  }

  void inferKey() {
    collectExternalReads();
    int readCount = context.sortExternalReads();
    int start = 0;
    for (int end = 1; end <= readCount; end++) {
      if (end == readCount || context.getVersion(end) != context.getVersion(start)) {
        inferVersion(context.getVersion(start), start, end);
        start = end;
      }
    }
  }

  private void collectExternalReads() {
    IntArrayList writes = context.writes;
    deleter = NONE;
    int writeCount = 0;
    int lastValueWrite = NONE;
    for (int index = 0; index < context.accesses.size(); index++) {
      int access = context.accesses.getInt(index);
      int value = history.getValue(access);
      int lastWrite = writeCount == 0 ? NONE : writes.getInt(writeCount - 1);
      int nextWrite = writeCount == writes.size() ? NONE : writes.getInt(writeCount);
      if (access == nextWrite) {
        writeCount++;
        if (value != NONE) {
          lastValueWrite = access;
        } else if (mayBeCommittedState(writeCount - 1)) {
          int transaction = history.getTransaction(access);
          deleter = deleter == NONE || deleter == transaction ? transaction : SEVERAL;
        }
      } else if (context.isSameTransaction(lastWrite, access)) {
        if (value != history.getValue(lastWrite)) {
          reportInternalRead(lastWrite, access, context.isSameTransaction(lastValueWrite, access));
        }
      } else if (value == NONE || checkWriter(access, value)) {
        boolean isWriter = context.isSameTransaction(nextWrite, access);
        int update = value == NONE && isWriter ? findInsert(writeCount) : nextWrite;
        context.addExternalRead(access, value, isWriter ? update : NONE);
      }
    }
  }

  /** Returns false if {@code writes[index]} is aborted, or committed with a later overwrite. */
  private boolean mayBeCommittedState(int index) {
    int write = context.writes.getInt(index);
    return context.hasOutcome(write, Outcome.UNKNOWN)
        || (context.hasOutcome(write, Outcome.COMMITTED) && !isOverwritten(index));
  }

  private boolean isOverwritten(int index) {
    IntArrayList writes = context.writes;
    return index + 1 < writes.size()
        && context.isSameTransaction(writes.getInt(index + 1), writes.getInt(index));
  }

  /**
   * Returns the last write of the transaction of {@code writes[index]}, or {@code NONE} if it is a
   * delete. SQL databases detect no conflict if a key is absent both before and after.
   */
  private int findInsert(int index) {
    int last = index;
    while (isOverwritten(last)) {
      last++;
    }
    int write = context.writes.getInt(last);
    return history.getValue(write) == NONE ? NONE : write;
  }

  private void reportInternalRead(int lastWrite, int read, boolean hasWrittenValue) {
    if (hasWrittenValue) {
      context.sink.acceptViolation(Violation.INTERNAL, lastWrite, read);
    } else if (context.rules.includesAntiDependency(EdgeType.PREDICATE_RW)) {
      context.sink.acceptViolation(Violation.READ_AFTER_DELETE, lastWrite, read);
    }
  }

  /** Reports a bad source of {@code value}. Returns whether the value may be a real version. */
  private boolean checkWriter(int read, int value) {
    int write = context.writeOfValue[value];
    if (write == NONE) {
      context.sink.acceptViolation(Violation.GARBAGE_READ, read);
    } else if (context.isSameTransaction(write, read)) {
      context.sink.acceptViolation(Violation.FUTURE_READ, read, write);
    } else if (context.hasOutcome(write, Outcome.ABORTED)) {
      context.sink.acceptViolation(Violation.ABORTED_READ, write, read);
    } else {
      context.checkIntermediateRead(read, value);
      return true;
    }
    return false;
  }

  /** Adds the edges of the external reads {@code start} to {@code end}, which share a version. */
  private void inferVersion(int version, int start, int end) {
    collectSuccessors(version, start, end);
    int write = version == NONE ? NONE : context.writeOfValue[version];
    int previousUpdater = NONE;
    for (int rank = start; rank < end; rank++) {
      int read = context.getRead(rank);
      if (version == NONE && deleter != NONE && deleter != history.getTransaction(read)) {
        continue; // Either the initial state or a delete explains this read.
      }
      if (context.hasOutcome(write, Outcome.COMMITTED)) {
        context.addEdge(EdgeType.WR, write, read);
      }
      successors.addEdges(context.getAntiDependencyType(read), read);
      if (context.getUpdate(rank) != NONE) {
        if (previousUpdater != NONE) {
          context.reportLostUpdate(previousUpdater, rank);
        }
        previousUpdater = rank;
      }
    }
  }

  private void collectSuccessors(int version, int start, int end) {
    successors.clearWrites();
    if (version == NONE) {
      for (int index = 0; index < context.writes.size(); index++) {
        int write = context.writes.getInt(index);
        if (history.getValue(write) != NONE && context.hasOutcome(write, Outcome.COMMITTED)) {
          successors.addWrite(write);
        }
      }
      return;
    }
    for (int rank = start; rank < end; rank++) {
      if (context.getUpdate(rank) != NONE) {
        successors.addWrite(context.getUpdate(rank));
      }
    }
  }
}
