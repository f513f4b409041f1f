package isofarm.shrinker.cause;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.shrinker.feature.FaultSites;
import isofarm.shrinker.feature.OperationEdits;
import isofarm.shrinker.phenomenon.Occurrence;
import isofarm.shrinker.phenomenon.Trace;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Renaming;
import isofarm.shrinker.schedule.ScheduleOrder;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A well-founded order of occurrences, so that simplifications cannot undo each other. */
record Complexity(Occurrence occurrence) {
  static boolean isSimpler(Recording candidate, Recording current) {
    return Arrays.compare(
            new Complexity(Occurrence.fromRecording(candidate)).listCounts(),
            new Complexity(Occurrence.fromRecording(current)).listCounts())
        < 0;
  }

  /** Returns the counts in descending significance. */
  private long[] listCounts() {
    Trace trace = occurrence.trace();
    return new long[] {
      occurrence.core().stream()
          .filter(
              access ->
                  access.verb().isRead()
                      && FaultSites.findFaultedReadIndex(occurrence, access.stepIndex())
                          .isPresent())
          .count(),
      occurrence.core().stream()
          .filter(access -> access.verb().isRead() && access.hasWaited())
          .count(),
      ScheduleOrder.countComposites(trace.getSteps()),
      countSteps(step -> step.hasVerb(Verb.SCAN) || step.hasVerb(Verb.APPEND)),
      countSteps(Complexity::hasEffect)
          - countIndexes(trace::isPrivateRead)
          - countIndexes(index -> FaultSites.isOutageWait(trace, index)),
      countSteps(Step::isBlocked)
          + countSteps(Step::raced)
          + countSteps(step -> step.reply() instanceof Reply.Failure)
          + countIndexes(trace::isPausedSwitch),
      countSteps(step -> step.isOperation() && !step.hasVerb(Verb.GET) && !step.hasVerb(Verb.PUT))
          + countSteps(Renaming::hasLongValue)
          + countTransactions(transaction -> !transaction.isCommitted())
          + countIndexes(trace::hasAmbiguousValue)
          + countSteps(
              step ->
                  step.hasVerb(Verb.BEGIN)
                      && TransactionMode.fromRequest(step.request()).isReadOnly())
          + countSteps(OperationEdits::hasAccessPath)
          + countSteps(step -> TransactionMode.findOwnModel(step) != null)
          + countTransactions(trace::reusesSession),
      countSteps(Step::isOperation) - countIndexes(trace::hasPrivateKey),
      trace.listTransactions().stream()
          .filter(occurrence::isCoreTransaction)
          .mapToLong(transaction -> transaction.operations().size())
          .sum(),
      trace.countSteps(),
      countSteps(OperationEdits::hasVariant),
      countIndexes(
          index -> trace.isPausedSwitch(index) && trace.getStep(index).hasVerb(Verb.RESUME)),
      countTransactions(transaction -> !Trace.isSerial(transaction)),
      trace.listTransactions().stream().mapToLong(each -> each.endIndex() - each.id()).sum()
    };
  }

  private static boolean hasEffect(Step step) {
    return step.isRequest()
        ? step.isOperation() || step.hasVerb(Verb.MAINTAIN)
        : !(step.action() instanceof Action.Connect);
  }

  private long countSteps(Predicate<Step> isCounted) {
    return occurrence.trace().getSteps().stream().filter(isCounted).count();
  }

  private long countIndexes(IntPredicate isCounted) {
    return IntStream.range(0, occurrence.trace().countSteps()).filter(isCounted).count();
  }

  private long countTransactions(Predicate<Transaction> isCounted) {
    return occurrence.trace().listTransactions().stream().filter(isCounted).count();
  }
}
