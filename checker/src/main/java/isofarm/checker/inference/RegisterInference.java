package isofarm.checker.inference;

import static isofarm.checker.inference.ValueIndex.AMBIGUOUS;
import static isofarm.history.table.History.NONE;

import isofarm.history.proof.EdgeType;
import isofarm.history.step.Outcome;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Infers edges on a key that is not a list of unique elements, from two rules: the initial state
 * precedes every write, and a write follows each version that its transaction read before. A
 * version is the write that produced it. A read that several versions explain gives no edge.
 */
final class RegisterInference {
  private final KeyContext context;
  private final History history;
  private final WriteSet successors;
  private final RegisterVersions versions;

  /** The writes that may have had no effect; see {@link DeleteEffects}. */
  private final BitSet uncertainWrites;

  /** The transaction that may have committed a delete; {@code NONE} or {@code AMBIGUOUS}. */
  private int deleter;

  /** The last write of each committed transaction, and the version that it read before. */
  private final IntArrayList finalWrites = new IntArrayList();

  private final IntArrayList overwrittenVersions = new IntArrayList();
  private boolean hasAmbiguousValue;

  RegisterInference(KeyContext context, RegisterVersions versions, BitSet uncertainWrites) {
    this.uncertainWrites = uncertainWrites;
    this.context = context;
    this.versions = versions;
    history = context.history;
    successors = new WriteSet(context);
  }

  void inferKey(ValueIndex values) {
    collectExternalReads(values);
    int readCount = context.sortExternalReads();
    int start = 0;
    boolean isCompatible = true;
    for (int end = 1; end <= readCount; end++) {
      if (end == readCount || context.getVersion(end) != context.getVersion(start)) {
        if (context.getVersion(start) != AMBIGUOUS) {
          isCompatible &= checkResults(values, start, end);
          if (isCompatible) {
            inferVersion(start, end);
          }
        }
        start = end;
      }
    }
    if (isCompatible && hasOpenVersionOrder()) {
      recordVersions(readCount);
    }
  }

  /** Returns whether several writers explain a non-nil read of the latest key. */
  boolean hasAmbiguousValue() {
    return hasAmbiguousValue;
  }

  private void collectExternalReads(ValueIndex values) {
    IntArrayList writes = context.writes;
    deleter = NONE;
    hasAmbiguousValue = false;
    finalWrites.clear();
    overwrittenVersions.clear();
    int writeCount = 0;
    int lastValueWrite = NONE;
    for (int index = 0; index < context.accesses.size(); index++) {
      int access = context.accesses.getInt(index);
      int lastWrite = writeCount == 0 ? NONE : writes.getInt(writeCount - 1);
      if (writeCount < writes.size() && access == writes.getInt(writeCount)) {
        collectWrite(writeCount++);
        lastValueWrite = history.getValue(access) == NONE ? lastValueWrite : access;
      } else if (!context.isSameTransaction(lastWrite, access)) {
        collectExternalRead(values, access, writeCount);
      } else if (!values.producesResult(lastWrite, access)) {
        reportInternalRead(lastWrite, access, context.isSameTransaction(lastValueWrite, access));
      } else {
        checkAppendBase(values, lastWrite, access);
      }
    }
  }

  private void collectWrite(int index) {
    if (!context.mayBeCommittedState(index)) {
      return;
    }
    int write = context.writes.getInt(index);
    int transaction = history.getTransaction(write);
    if (history.getValue(write) == NONE) {
      deleter = deleter == NONE || deleter == transaction ? transaction : AMBIGUOUS;
    }
    if (history.isCommitted(transaction) && !uncertainWrites.get(write)) {
      finalWrites.add(write);
      overwrittenVersions.add(context.findReadVersion(write));
    }
  }

  private void collectExternalRead(ValueIndex values, int read, int nextWriteIndex) {
    int result = values.identifyResult(read);
    int version = result == NONE ? NONE : values.findSource(read);
    hasAmbiguousValue |= version == AMBIGUOUS;
    if (result != NONE && version != AMBIGUOUS && !checkSource(read, version)) {
      return;
    }
    if (version >= 0) {
      checkAppendBase(values, version, read);
    }
    int update = NONE;
    if (nextWriteIndex < context.writes.size()
        && context.isSameTransaction(context.writes.getInt(nextWriteIndex), read)
        && !uncertainWrites.get(context.writes.getInt(nextWriteIndex))) {
      update = result == NONE ? findInsert(nextWriteIndex) : context.writes.getInt(nextWriteIndex);
    }
    context.addExternalRead(read, result, version, update);
  }

  /**
   * Returns the last write of the transaction of {@code writes[index]}, or {@code NONE} if it is a
   * delete. SQL databases detect no conflict if a key is absent both before and after.
   */
  private int findInsert(int index) {
    int end = history.getAccessEnd(history.getTransaction(context.writes.getInt(index)));
    int next = Arrays.binarySearch(context.writes.elements(), index, context.writes.size(), end);
    int last = (next < 0 ? ~next : next) - 1;
    int write = context.writes.getInt(last);
    return history.getValue(write) == NONE ? NONE : write;
  }

  private void reportInternalRead(int lastWrite, int read, boolean hasWrittenValue) {
    context.reportViolation(
        hasWrittenValue ? Violation.INTERNAL : Violation.READ_AFTER_DELETE, lastWrite, read);
  }

  private void checkAppendBase(ValueIndex values, int write, int read) {
    int base = values.findContradictedBase(write, read);
    if (base != NONE) {
      context.reportViolation(
          history.getVerb(base).isRead()
              ? Violation.APPEND_AFTER_READ
              : Violation.APPEND_AFTER_DELETE,
          base,
          write,
          read);
    }
  }

  /** Reports an invalid source of {@code read}. Returns whether {@code write} may be a version. */
  private boolean checkSource(int read, int write) {
    if (write == NONE) {
      context.reportViolation(Violation.GARBAGE_READ, read);
    } else if (context.isSameTransaction(write, read)) {
      context.reportViolation(Violation.FUTURE_READ, read, write);
    } else if (context.hasOutcome(write, Outcome.ABORTED)) {
      context.reportViolation(Violation.ABORTED_READ, write, read);
    } else {
      context.checkIntermediateRead(read, write);
      return true;
    }
    return false;
  }

  /** Returns whether the reads of one version agree. One append cannot extend two values. */
  private boolean checkResults(ValueIndex values, int start, int end) {
    int first = context.getRead(start);
    for (int rank = start + 1; rank < end; rank++) {
      if (values.identifyResult(context.getRead(rank)) != values.identifyResult(first)) {
        context.reportViolation(Violation.INCOMPATIBLE_ORDER, context.getRead(rank), first);
        return false;
      }
    }
    return true;
  }

  /** Adds the edges of the external reads {@code start} to {@code end}, which share a version. */
  private void inferVersion(int start, int end) {
    int version = context.getVersion(start);
    collectSuccessors(version, start, end);
    int previousUpdater = NONE;
    for (int rank = start; rank < end; rank++) {
      int read = context.getRead(rank);
      if (version == NONE && deleter != NONE && deleter != history.getTransaction(read)) {
        context.undecidedReads.set(read);
        context.checkStaleNilRead(read);
        continue; // Either the initial state or a delete explains this read.
      }
      if (context.hasOutcome(version, Outcome.COMMITTED)) {
        context.addEdge(EdgeType.WR, version, read);
      }
      if (!context.mixingRule.isObligatory(read)) {
        continue;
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

  /** Returns false if every version but one was written after a read of a committed version. */
  private boolean hasOpenVersionOrder() {
    int chainCount = 0;
    for (int index = 0; index < overwrittenVersions.size(); index++) {
      int version = overwrittenVersions.getInt(index);
      chainCount += version == AMBIGUOUS || !context.hasOutcome(version, Outcome.COMMITTED) ? 1 : 0;
    }
    return chainCount > 1;
  }

  private void recordVersions(int readCount) {
    for (int index = 0; index < finalWrites.size(); index++) {
      int write = finalWrites.getInt(index);
      int overwritten = overwrittenVersions.getInt(index);
      boolean isBlindDelete = overwritten == NONE && history.getValue(write) == NONE;
      // Such a delete may have been only a read, of any state that its level allows.
      if (!isBlindDelete || history.getOwnModel(history.getTransaction(write)) == null) {
        versions.addVersion(write, overwritten == AMBIGUOUS ? NONE : overwritten, isBlindDelete);
      }
    }
    for (int rank = 0; rank < readCount; rank++) {
      int version = context.getVersion(rank);
      if (version >= 0
          && versions.containsAccess(version)
          && context.mixingRule.isObligatory(context.getRead(rank))) {
        versions.addRead(context.getRead(rank), version);
      }
    }
  }
}
