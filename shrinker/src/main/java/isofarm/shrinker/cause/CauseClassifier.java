package isofarm.shrinker.cause;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Counterexample;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.DeviationFinder.Deviation;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds the {@link Cause} of counterexamples of one build. Thread-safe. */
public final class CauseClassifier {
  /** 40 statements: several times as many as a reduced crash has. */
  private static final int PLAIN_TRANSACTION_COUNT = 10;

  private final ConsistencyModel model;
  private final List<String> tasks;
  private final Baseline baseline = new Baseline();

  /** Creates a classifier for a build whose maintenance tasks are named {@code tasks}. */
  public CauseClassifier(ConsistencyModel model, List<String> tasks) {
    this.model = model;
    this.tasks = List.copyOf(tasks);
  }

  /** Returns a provisional cause, without a replay, for a finding that does not reproduce. */
  public static Cause guessCause(Counterexample counterexample) {
    return CauseFormatter.formatProvisionalCause(counterexample.failure());
  }

  /** Returns what {@code reduced} needs, or its provisional cause if it does not reproduce. */
  public Cause classifyCounterexample(Counterexample reduced, Replayer replayer)
      throws InterruptedException {
    Failure failure = reduced.failure();
    Trace trace = recordWithoutRandomAborts(reduced, replayer);
    if (failure instanceof TargetFailure.Crash && failsUnderPlainLoad(failure, trace, replayer)) {
      return CauseFormatter.formatCause(failure, List.of());
    }
    Optional<Cause> cause = classifyPhenomenon(failure, trace, replayer);
    if (cause.isPresent()) {
      return cause.get();
    }
    Optional<Explanation> result =
        analyzeOccurrence(
            new Occurrence(trace, List.of()),
            Oracle.forFailure(failure, model),
            replayer,
            failure instanceof Anomaly ? Effort.REUSED_PROCESS : Effort.FAILING_PROCESSES);
    if (result.isEmpty()) {
      return guessCause(reduced);
    }
    // With less concurrency, the minimal schedule can show a phenomenon that was ambiguous.
    return classifyPhenomenon(failure, result.get().occurrence().trace(), replayer)
        .orElse(CauseFormatter.formatCause(failure, result.get().needs()));
  }

  private static Optional<Request> findBegin(Trace trace) {
    return trace.getSteps().stream()
        .filter(step -> step.hasVerb(Verb.BEGIN))
        .map(Step::request)
        .findFirst();
  }

  /**
   * If any statement can crash the target by chance, every removal lowers the rate, and so every
   * step would seem needed.
   */
  private boolean failsUnderPlainLoad(Failure failure, Trace trace, Replayer replayer)
      throws InterruptedException {
    Optional<Request> begin = findBegin(trace);
    if (begin.isEmpty()) {
      return false;
    }
    List<Step> steps = new ArrayList<>();
    for (int index = 0; index < PLAIN_TRANSACTION_COUNT; index++) {
      for (Request request :
          List.of(
              begin.get(),
              new Request(Verb.GET, "k" + index, ""),
              new Request(Verb.PUT, "k" + index, "1"),
              Request.COMMIT)) {
        steps.add(new Step(1, request, Reply.OK, 0));
      }
    }
    return new Experiments(replayer, ReplayMode.ACCELERATED, Oracle.forFailure(failure, model))
        .findHit(steps, 1)
        .isPresent();
  }

  /** A random abort can add a phenomenon that the failure does not need. */
  private Trace recordWithoutRandomAborts(Counterexample reduced, Replayer replayer)
      throws InterruptedException {
    Optional<Occurrence> hit = Optional.empty();
    if (reduced.failure() instanceof Anomaly
        && reduced.steps().stream().anyMatch(step -> step.reply() instanceof Reply.Failure)) {
      hit =
          new Experiments(
                  replayer, ReplayMode.ACCELERATED, Oracle.forFailure(reduced.failure(), model))
              .findHit(reduced.steps(), 1);
    }
    return hit.map(Occurrence::trace).orElseGet(() -> new Trace(reduced.steps()));
  }

  /** Classifies the first phenomenon in {@code trace} that the build usually prevents. */
  private Optional<Cause> classifyPhenomenon(Failure failure, Trace trace, Replayer replayer)
      throws InterruptedException {
    Optional<Request> begin = findBegin(trace);
    if (!(failure instanceof Anomaly) || begin.isEmpty()) {
      return Optional.empty();
    }
    PhenomenonDetector detector =
        new PhenomenonDetector(baseline.findSnapshotTime(begin.get(), replayer));
    DeviationFinder finder = new DeviationFinder(model, baseline, detector, begin.get(), replayer);
    Optional<Deviation> first = finder.findDeviation(trace);
    return first.isEmpty() ? Optional.empty() : Optional.of(explainDeviation(first.get(), finder));
  }

  private Cause explainDeviation(Deviation first, DeviationFinder finder)
      throws InterruptedException {
    Phenomenon phenomenon = first.phenomenon();
    if (phenomenon == Phenomenon.CYCLE
        && baseline.ignoresAntiDependencies(finder.begin(), finder.replayer())) {
      return CauseFormatter.formatUnprotectedReads(first.occurrence());
    }
    Optional<Explanation> analyzed = analyzeDeviation(first, finder);
    if (analyzed.isEmpty()) {
      return CauseFormatter.formatCause(
          phenomenon, Explanation.forRareOccurrence(first.occurrence()), first.occurrence());
    }
    Explanation result = analyzed.get();
    Set<Phenomenon> visited = EnumSet.of(phenomenon);
    while (true) {
      Optional<Deviation> basic =
          finder.generalizeDeviation(new Deviation(phenomenon, result.occurrence()));
      analyzed =
          basic.isPresent() && visited.add(basic.get().phenomenon())
              ? analyzeDeviation(basic.get(), finder).filter(result::sharesTrigger)
              : Optional.empty();
      if (analyzed.isEmpty()) {
        return CauseFormatter.formatCause(phenomenon, result, first.occurrence());
      }
      phenomenon = basic.orElseThrow().phenomenon();
      result = analyzed.get();
    }
  }

  private Optional<Explanation> analyzeDeviation(Deviation deviation, DeviationFinder finder)
      throws InterruptedException {
    return analyzeOccurrence(
        deviation.occurrence(),
        finder.detector().createOracle(deviation.phenomenon()),
        finder.replayer(),
        Effort.REUSED_PROCESS);
  }

  private Optional<Explanation> analyzeOccurrence(
      Occurrence recorded, Oracle oracle, Replayer replayer, Effort firstEffort)
      throws InterruptedException {
    for (Effort effort : List.of(firstEffort, Effort.FRESH_PROCESSES)) {
      Optional<Explanation> result =
          new Analysis(recorded, oracle, replayer, effort, tasks).findNeeds();
      if (result.isPresent()) {
        return result;
      }
    }
    return Optional.empty();
  }
}
