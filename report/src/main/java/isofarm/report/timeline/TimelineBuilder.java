package isofarm.report.timeline;

import isofarm.checker.exact.ExactCheck;
import isofarm.checker.render.ProofText;
import isofarm.history.finding.Counterexample;
import isofarm.history.proof.AbortCase;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Derivation;
import isofarm.history.proof.Edge;
import isofarm.history.proof.Failure;
import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.FaultLog;
import isofarm.history.step.Outcome;
import isofarm.history.step.Reply;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.report.timeline.Timeline.Event;
import isofarm.report.timeline.Timeline.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lays out one schedule. */
final class TimelineBuilder {
  private static final int UNFOLDED_STEP_LIMIT = 48;
  private static final int UNFOLDED_SESSION_LIMIT = 5;
  private static final int UNFOLDED_TRANSACTION_LIMIT = 4;
  private static final int UNFOLDED_MAINTENANCE_LIMIT = 4;
  private static final int CONCURRENT_TRANSACTION_LIMIT = 3;

  private final List<Step> steps;
  private final Transactions transactions;
  private final Failure failure;
  private final Map<Integer, Timeline.Note> notesByStep;
  private final Set<Long> citedTransactions;
  private final Set<String> citedKeys;

  /** The uncited transactions that commit a write of a cited key, if they are few. */
  private final Set<Long> shownWriters = new HashSet<>();

  private final Map<Integer, Integer> firstRequestsBySession = new HashMap<>();
  private final boolean foldsTransactions;
  private final boolean foldsMaintenance;
  private final Map<Integer, SortedSet<Integer>> sentencesByCitedStep = new HashMap<>();
  private final Map<Integer, List<Integer>> wokenStepsByStep = new HashMap<>();
  private final Map<Long, String> transactionNames = new HashMap<>();
  private final SortedSet<Integer> sessions = new TreeSet<>();
  private final List<Timeline.Row> rows = new ArrayList<>();
  private final List<Integer> foldedSteps = new ArrayList<>();

  /** The first and last steps of folded transactions, which are shown to mark their extent. */
  private final Set<Integer> boundarySteps = new HashSet<>();

  TimelineBuilder(Counterexample counterexample, boolean mayFold) {
    steps = counterexample.steps();
    transactions = Transactions.splitSteps(steps);
    notesByStep = SuspensionText.describeSuspensions(steps);
    failure =
        counterexample.failure() instanceof Anomaly anomaly
            ? rotateCycle(anomaly)
            : counterexample.failure();
    Proof proof = failure.proof();
    citedKeys = Set.copyOf(proof.listEvidence().stream().map(Observation::key).toList());
    citedTransactions = new HashSet<>(proof.listTransactions());
    proof
        .abortCases()
        .forEach(each -> citedTransactions.addAll(each.anomaly().proof().listTransactions()));
    if (failure instanceof TargetFailure && !steps.isEmpty()) {
      Optional.ofNullable(findTransaction(steps.size() - 1)).ifPresent(citedTransactions::add);
    }
    for (int index = 0; index < steps.size(); index++) {
      if (steps.get(index).isRequest()) {
        firstRequestsBySession.putIfAbsent(steps.get(index).session(), index);
      }
    }
    List<Transaction> uncited =
        transactions.listTransactions().stream()
            .filter(transaction -> !citedTransactions.contains((long) transaction.id()))
            .toList();
    foldsTransactions =
        mayFold
            && (steps.size() > UNFOLDED_STEP_LIMIT
                || (firstRequestsBySession.size() > UNFOLDED_SESSION_LIMIT
                    && uncited.size() > UNFOLDED_TRANSACTION_LIMIT));
    List<Transaction> writers = uncited.stream().filter(this::commitsCitedKey).toList();
    if (writers.size() <= UNFOLDED_TRANSACTION_LIMIT) {
      writers.stream()
          .filter(
              writer ->
                  writer.stepIndexes().size() <= UNFOLDED_STEP_LIMIT / UNFOLDED_TRANSACTION_LIMIT)
          .forEach(writer -> shownWriters.add((long) writer.id()));
    }
    foldsMaintenance =
        foldsTransactions
            && steps.stream().filter(step -> step.hasVerb(Verb.MAINTAIN)).count()
                > UNFOLDED_MAINTENANCE_LIMIT;
    citeSentences();
    if (foldsTransactions) {
      selectBoundarySteps();
    }
  }

  private boolean commitsCitedKey(Transaction transaction) {
    return transaction.outcome() != Outcome.ABORTED
        && transaction.operations().stream()
            .map(Statement::request)
            .anyMatch(
                request ->
                    request.verb().isWrite() && citedKeys.stream().anyMatch(request::coversKey));
  }

  /**
   * The exact check's proof has one sentence for each transaction, and any other for each
   * operation.
   */
  private static Stream<List<Observation>> groupObservations(Failure failure) {
    List<Observation> observations = failure.proof().observations();
    return failure.anomaly().equals(ExactCheck.NAME)
        ? observations.stream()
            .collect(
                Collectors.groupingBy(
                    Observation::transaction, LinkedHashMap::new, Collectors.toList()))
            .values()
            .stream()
        : observations.stream().map(List::of);
  }

  /** Marks the steps of each sentence, in the order of the {@link Explanation}. */
  private void citeSentences() {
    Proof proof = failure.proof();
    List<IntStream> stepsBySentence = new ArrayList<>();
    proof.cycle().forEach(edge -> stepsBySentence.add(streamSteps(edge)));
    groupObservations(failure).forEach(group -> stepsBySentence.add(streamSteps(group)));
    for (Derivation derivation : proof.derivations()) {
      stepsBySentence.add(streamSteps(derivation.listEvidence()));
      derivation.path().forEach(edge -> stepsBySentence.add(streamSteps(edge)));
    }
    for (AbortCase abortCase : proof.abortCases()) {
      stepsBySentence.add(streamSteps(abortCase.anomaly().proof().listEvidence()));
    }
    for (int index = 0; index < stepsBySentence.size(); index++) {
      for (int stepIndex : stepsBySentence.get(index).toArray()) {
        sentencesByCitedStep.computeIfAbsent(stepIndex, unused -> new TreeSet<>()).add(index);
      }
    }
  }

  private IntStream streamSteps(List<Observation> evidence) {
    return evidence.stream().mapToInt(each -> transactions.getStatement(each).stepIndex());
  }

  /**
   * A real-time or session edge cites no operation: one transaction ends before the other begins.
   */
  private IntStream streamSteps(Edge edge) {
    return edge.evidence().isEmpty()
        ? IntStream.of(
            getLastStep(transactions.getTransaction(edge.from())),
            transactions.getTransaction(edge.to()).id())
        : streamSteps(edge.evidence());
  }

  /** Selects the first few uncited transactions that are open while a cited one runs a step. */
  private void selectBoundarySteps() {
    NavigableSet<Integer> citedSteps = new TreeSet<>();
    citedTransactions.forEach(
        id -> citedSteps.addAll(transactions.getTransaction(id).stepIndexes()));
    transactions.listTransactions().stream()
        .filter(transaction -> !citedTransactions.contains((long) transaction.id()))
        .filter(
            transaction ->
                !citedSteps.subSet(transaction.id(), findLastOpenStep(transaction) + 1).isEmpty())
        .limit(CONCURRENT_TRANSACTION_LIMIT)
        .forEach(
            transaction -> {
              boundarySteps.add(transaction.id());
              boundarySteps.add(getLastStep(transaction));
            });
  }

  /** A transaction that the schedule does not end stays open until the schedule's last step. */
  private int findLastOpenStep(Transaction transaction) {
    Step last = steps.get(transactions.getStatementStart(getLastStep(transaction)));
    Verb verb = last.request().verb();
    boolean hasEnded =
        verb == Verb.COMMIT || verb == Verb.ROLLBACK || last.reply() instanceof Reply.Failure;
    return hasEnded ? transaction.endIndex() : steps.size() - 1;
  }

  private static int getLastStep(Transaction transaction) {
    return transaction.stepIndexes().getInt(transaction.stepIndexes().size() - 1);
  }

  /** Starts the cycle at the transaction that began first, where the timeline starts too. */
  private static Anomaly rotateCycle(Anomaly anomaly) {
    List<Edge> cycle = new ArrayList<>(anomaly.proof().cycle());
    cycle.stream()
        .min(Comparator.comparingLong(Edge::from))
        .ifPresent(first -> Collections.rotate(cycle, -cycle.indexOf(first)));
    Proof proof = anomaly.proof();
    return anomaly.withProof(
        new Proof(cycle, proof.observations(), proof.derivations(), proof.abortCases()));
  }

  Timeline buildTimeline() {
    for (int stepIndex = 0; stepIndex < steps.size(); stepIndex++) {
      addStep(stepIndex);
      for (int wokenIndex : wokenStepsByStep.getOrDefault(stepIndex, List.of())) {
        addWakeUp(wokenIndex);
      }
    }
    closeFold();
    FaultLog faults = transactions.getFaults();
    Map<Integer, String> rolesBySession = new HashMap<>();
    firstRequestsBySession.forEach(
        (session, index) ->
            rolesBySession.put(
                session, faults.describeRole(List.of(faults.getNode(session)), index)));
    return new Timeline(
        List.copyOf(sessions), rows, transactionNames, failure, faults, rolesBySession);
  }

  private @Nullable Long findTransaction(int stepIndex) {
    Transaction transaction = transactions.findTransactionOfStep(stepIndex);
    return transaction == null ? null : (long) transaction.id();
  }

  private void addStep(int stepIndex) {
    Step step = steps.get(stepIndex);
    Integer firstRequest = firstRequestsBySession.get(step.session());
    if (step.action() instanceof Action.Connect
        && foldsTransactions
        && (firstRequest == null || isFolded(firstRequest))) {
      foldedSteps.add(stepIndex);
      return;
    } else if (step.action() instanceof Action.Repeat repeat) {
      closeFold();
      rows.add(
          new Timeline.Fold(
              String.format(
                  Locale.ROOT,
                  "these steps run %,d times on new keys; this repetition failed",
                  repeat.count())));
      return;
    } else if (notesByStep.containsKey(stepIndex)) {
      closeFold();
      rows.add(notesByStep.get(stepIndex));
      return;
    } else if (!step.isRequest()) {
      addEvent(step.action().startsFault() ? Kind.FAULT : Kind.STATEMENT, stepIndex, "");
      step.effects()
          .forEach(
              effect ->
                  rows.add(
                      new Timeline.Fold(
                          "step " + (stepIndex + 1) + " " + ProofText.escapeBytes(effect))));
      return;
    }
    Verb verb = step.request().verb();
    if (transactions.findTransaction(stepIndex) != null) {
      transactionNames.put((long) stepIndex, "T" + (transactionNames.size() + 1));
    }
    if (isFolded(stepIndex)) {
      foldedSteps.add(stepIndex);
    } else if (step.isBlocked()) {
      addEvent(
          Kind.BLOCKED,
          stepIndex,
          step.raced() ? "(races)" : isSuspended(stepIndex) ? "(is suspended)" : "(blocks)");
      int wakeIndex = Math.min(stepIndex + step.delay(), steps.size() - 1);
      wokenStepsByStep.computeIfAbsent(wakeIndex, unused -> new ArrayList<>()).add(stepIndex);
    } else {
      Kind kind =
          switch (verb) {
            case BEGIN -> Kind.BEGIN;
            case COMMIT, ROLLBACK -> Kind.END;
            default -> Kind.STATEMENT;
          };
      addEvent(
          kind,
          stepIndex,
          step.reply().equals(Reply.OK)
              ? ""
              : "-> " + StepText.formatReply(step.reply(), citedKeys));
    }
  }

  private boolean isSuspended(int stepIndex) {
    return stepIndex + 1 < steps.size()
        && steps.get(stepIndex + 1).action() instanceof Action.Preempt preempt
        && !preempt.background();
  }

  private void addWakeUp(int stepIndex) {
    Step step = steps.get(stepIndex);
    String cause =
        step.raced() || isSuspended(stepIndex) || step.reply().equals(Reply.CLOSED)
            ? "ends"
            : "wakes";
    addEvent(
        Kind.WOKEN,
        stepIndex,
        "(step "
            + (stepIndex + 1)
            + " "
            + cause
            + ") -> "
            + StepText.formatReply(step.reply(), citedKeys));
  }

  private boolean isFolded(int stepIndex) {
    return steps.get(transactions.getStatementStart(stepIndex)).request().verb() == Verb.MAINTAIN
        ? foldsMaintenance
        : foldsTransactions
            && !citedTransactions.contains(findTransaction(stepIndex))
            && !shownWriters.contains(findTransaction(stepIndex))
            && !boundarySteps.contains(stepIndex);
  }

  private void addEvent(Kind kind, int stepIndex, String result) {
    closeFold();
    Step step = steps.get(stepIndex);
    SortedSet<Integer> sentenceIndexes = sentencesByCitedStep.get(stepIndex);
    boolean isWakeUp = kind == Kind.WOKEN;
    sessions.add(step.session());
    rows.add(
        new Event(
            kind,
            stepIndex + 1,
            step.session(),
            findTransaction(stepIndex),
            isWakeUp ? step.request().verb().name() : formatAction(stepIndex),
            result,
            kind != Kind.BLOCKED && step.reply() instanceof Reply.Failure,
            isWakeUp || step.sql() == null ? null : StepText.formatSql(step.sql()),
            sentenceIndexes == null || isWakeUp ? List.of() : List.copyOf(sentenceIndexes)));
  }

  private String formatAction(int stepIndex) {
    Action action = steps.get(stepIndex).action();
    String role =
        action.startsFault() && action instanceof Action.NodeAction
            ? transactions.getFaults().describeRole(action.listNodes(), stepIndex)
            : "";
    return StepText.formatAction(action) + (role.isEmpty() ? "" : " (" + role + ")");
  }

  private void closeFold() {
    if (!foldedSteps.isEmpty()) {
      rows.add(new Timeline.Fold(FoldText.describeFold(steps, transactions, foldedSteps)));
      foldedSteps.clear();
    }
  }
}
