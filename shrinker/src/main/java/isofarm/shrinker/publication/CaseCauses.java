package isofarm.shrinker.publication;

import isofarm.history.finding.Cause;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.ScheduleOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Tracks which of the schedules of one publication still have the cause of its finding. */
final class CaseCauses {
  private record Classified(Recording recording, Cause cause) {}

  private final SearchContext context;
  private final CauseClassifier classifier;
  private final List<Classified> schedules = new ArrayList<>();

  /** The schedule whose cause came from an earlier job, until this one has checked it. */
  private @Nullable Recording unchecked;

  CaseCauses(SearchContext context, CauseClassifier classifier, Recording reduced, Cause cause) {
    this.context = context;
    this.classifier = classifier;
    if (!cause.title().equals(CauseClassifier.guessCause(reduced.toCounterexample()).title())) {
      schedules.add(new Classified(reduced, cause));
      unchecked = reduced;
    }
  }

  private Optional<Cause> findKnownCause(Recording recording) {
    long hash = recording.schedule().hashActions();
    return schedules.stream()
        .filter(each -> each.recording.schedule().hashActions() == hash)
        .map(Classified::cause)
        .findFirst();
  }

  Cause findCause(Recording recording) throws InterruptedException {
    if (findKnownCause(recording).isEmpty()) {
      schedules.add(new Classified(recording, classifier.classifyRecording(context, recording)));
    }
    return findKnownCause(recording).orElseThrow();
  }

  /** Gives {@code variant} the cause of {@code original}, if that is known. */
  void copyCause(Recording original, Recording variant) {
    findKnownCause(original).ifPresent(cause -> schedules.add(new Classified(variant, cause)));
  }

  /**
   * A publication starts because a cause looks new, which a wrong classification does too. So a
   * difference from the earlier job's cause is checked by classifying its schedule again.
   */
  boolean haveSameCause(Recording candidate, Recording reference) throws InterruptedException {
    if (findCause(candidate).key().equals(findCause(reference).key())) {
      return true;
    } else if (unchecked == null
        || unchecked.schedule().hashActions() != reference.schedule().hashActions()) {
      return false;
    }
    Cause earlier = findCause(reference);
    Cause checked = classifier.classifyRecording(context, reference);
    schedules.replaceAll(
        each -> each.cause.equals(earlier) ? new Classified(each.recording, checked) : each);
    unchecked = null;
    return haveSameCause(candidate, reference);
  }

  /**
   * Returns whether {@code minimal} shows that a condition of {@code reduced} was none. The
   * reduction of a schedule with faults accepts any anomaly on its keys, so it had tried each
   * removal that led to {@code minimal}, and missed by chance. The same holds for a failure that
   * keeps its signature without any preemption.
   */
  boolean refutesConditions(Recording minimal, Recording reduced) throws InterruptedException {
    if (reduced.schedule().hasPreemption()
        && !minimal.schedule().hasPreemption()
        && minimal.failure().signature().equals(reduced.failure().signature())) {
      return true;
    }
    return minimal.schedule().hasFault()
        && splitKey(findCause(reduced)).containsAll(splitKey(findCause(minimal)));
  }

  private static List<String> splitKey(Cause cause) {
    return List.of(cause.key().split("\\+", -1));
  }

  /** Returns the schedules that have the cause of {@code reference}, smallest first. */
  List<Recording> listEquivalents(Recording reference) throws InterruptedException {
    String key = findCause(reference).key();
    return schedules.stream()
        .filter(each -> each.cause.key().equals(key))
        .map(Classified::recording)
        .distinct()
        .sorted(Comparator.comparing(each -> each.schedule().getSteps(), ScheduleOrder.ORDER))
        .toList();
  }
}
