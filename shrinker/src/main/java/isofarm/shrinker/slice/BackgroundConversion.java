package isofarm.shrinker.slice;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Action;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.schedule.Linearizations;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.slice.ProofSlice.Reads;
import isofarm.shrinker.trial.Neighborhood;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns a finding in which a thread lost a race by chance into a schedule with a suspension. It
 * searches the {@link BackgroundWindows} of the {@link ProofSlice} for the finding's own failure,
 * as {@link ObservationMatcher} defines it (journal/background-conversion.md).
 *
 * <p>Two bugs of one build can both give that anomaly. The finding must not then pass as the one
 * that a waived build has, so a hit that fails there too is used only if the search finds no other,
 * and if the {@link ConversionControl} accepts it.
 *
 * <p>If no window gives the whole failure, a <em>partial hit</em> with one of its stale reads takes
 * its place. An added bug can have caused the rest of the proof, so no waived build may have it.
 */
public final class BackgroundConversion {
  /** A miss must not hold the drain. Each later attempt tries other locations and more volume. */
  private static final Duration FIRST_TIME_LIMIT = Duration.ofSeconds(20);

  private static final Duration LATER_TIME_LIMIT = Duration.ofSeconds(40);
  private static final int MAX_REPLAY_COUNT = 6_000;

  /** A waived hit can give a pass, so a slow machine must not end its search sooner than this. */
  private static final int MIN_WAIVED_REPLAY_COUNT = 1_000;

  /** The windows of a slice grow with its length, and so does each replay. */
  private static final int MAX_STEP_COUNT = 400;

  /** The searches without a suspension and with witnesses each get this part of the limits. */
  private static final int SHORT_SEARCH_DIVISOR = 3;

  /** The orders of a slice's raced statements in which their overlaps are tried. */
  private static final int ORDER_COUNT = 8;

  private static final int MIN_IDLE_SLOT_COUNT = 2;

  /** The partial hits that are replayed on the waived builds. */
  private static final int MAX_PARTIAL_HIT_COUNT = 16;

  // The total weights of the kinds of window.
  private static final double STALE_READ_WEIGHT = 8;
  private static final double OVERLAP_WEIGHT = 3;
  private static final double BACKGROUND_OVERLAP_WEIGHT = 1;
  private static final double OTHER_WEIGHT = 1;

  /** Multiplies those for the slice that keeps its own uncited reads. */
  private static final double WIDE_SLICE_FACTOR = 0.2;

  private final LongSupplier clock;

  /** {@code clock} reads monotonic nanoseconds. */
  public BackgroundConversion(LongSupplier clock) {
    this.clock = clock;
  }

  /** A race must not replace a failure that a fault can have caused. */
  static boolean isConvertible(SearchContext context, Recording finding)
      throws InterruptedException {
    Schedule schedule = finding.schedule();
    boolean isFreeOfFaults =
        Neighborhood.hasMembers(schedule)
            ? finding.failure() instanceof Anomaly
                && !finding.isRepeated()
                && !schedule.hasSeveralNodes()
                && new ProofSlice(finding).followsAllFaults()
            : !schedule.hasFault();
    return isFreeOfFaults && context.evaluator().canPreempt();
  }

  static Duration getTimeLimit(SearchContext context) {
    return context.effort() == 0 ? FIRST_TIME_LIMIT : LATER_TIME_LIMIT;
  }

  /** Returns a sandboxed recording with the failure of {@code finding}, if it finds one. */
  Optional<Recording> convertFinding(
      SearchContext context, Recording finding, ConversionControl waivers, Duration timeLimit)
      throws InterruptedException {
    if (!isConvertible(context, finding)) {
      return Optional.empty();
    }
    return new Attempt(context, finding, waivers, timeLimit).findHit();
  }

  /** The search for one finding. */
  private final class Attempt {
    private final SearchContext context;
    private final Recording finding;
    private final ConversionControl waivers;
    private final Duration timeLimit;
    private final ProofSlice proof;
    private final Schedule narrow;
    private final ObservationMatcher matcher;

    /** In the order of the searches, so that the simplest trigger and the witnesses come first. */
    private final List<Recording> partialHits = new ArrayList<>();

    /** Null while the search tries no suspension, and for a sandboxed finding. */
    private @Nullable SerialControl control;

    private @Nullable Recording waivedHit;

    Attempt(
        SearchContext context, Recording finding, ConversionControl waivers, Duration timeLimit) {
      this.timeLimit = timeLimit;
      this.waivers = waivers;
      this.context = context;
      this.finding = finding;
      proof = new ProofSlice(finding);
      narrow = proof.createSlice(Reads.CITED);
      matcher = new ObservationMatcher(context.model(), finding, proof);
    }

    /** A bug that needs only a timer or background work must not get the case of a race. */
    Optional<Recording> findHit() throws InterruptedException {
      List<RaceWindow> serial =
          BackgroundWindows.listElapsedTimeWindows(finding.schedule(), narrow);
      serial.addAll(listWindows(context, proof, narrow, 1));
      serial.removeIf(window -> window.schedule().hasPreemption());
      Optional<Recording> hit = searchWindows(serial, SHORT_SEARCH_DIVISOR);
      if (hit.isEmpty()) {
        // The caller's replay of a sandboxed finding has served as its control.
        hit =
            Neighborhood.hasMembers(finding.schedule())
                ? findSuspension()
                : findSuspensionWithControl();
      }
      if (hit.isPresent()) {
        return hit;
      }
      return waivedHit != null && waivers.acceptsHit(context, finding, waivedHit)
          ? Optional.of(waivedHit)
          : findPartialHit();
    }

    private Optional<Recording> findPartialHit() throws InterruptedException {
      for (Recording hit : partialHits) {
        if (context.passesOnBaseline(hit) && waivers.listFailingBuilds(context, hit).isEmpty()) {
          return Optional.of(hit);
        }
      }
      return Optional.empty();
    }

    /** A block keeps its whole proof, since it has a statistical path. */
    private Optional<Recording> matchTrace(Schedule schedule, Replay trace) {
      Optional<Recording> hit = matcher.matchTrace(schedule, trace);
      if (hit.isEmpty() && !finding.isRepeated() && partialHits.size() < MAX_PARTIAL_HIT_COUNT) {
        matcher.matchSingleStaleRead(schedule, trace).ifPresent(partialHits::add);
      }
      return hit;
    }

    private Optional<Recording> findSuspensionWithControl() throws InterruptedException {
      Replayer replayer = context.evaluator().getReplayer();
      try (SerialControl started = new SerialControl(context.model(), finding, replayer)) {
        control = started;
        // With fewer slots, the control would take the time of the search.
        Optional<Recording> hit =
            replayer.countIdleSlots() < MIN_IDLE_SLOT_COUNT && started.awaitFailure()
                ? Optional.empty()
                : findSuspension();
        if (hit.isEmpty()
            && !partialHits.isEmpty()
            && (started.awaitFailure() || started.awaitStaleRead(matcher))) {
          partialHits.clear();
        }
        return hit;
      }
    }

    private Optional<Recording> findSuspension() throws InterruptedException {
      Schedule witnessed = proof.createSlice(Reads.WITNESSES);
      if (witnessed.countSteps() > narrow.countSteps()) {
        Optional<Recording> hit =
            searchWindows(listWindows(context, proof, witnessed, 1), SHORT_SEARCH_DIVISOR);
        if (hit.isPresent()) {
          return hit;
        }
      }
      Schedule wide =
          finding.isRepeated()
              ? finding.schedule().removeSteps(step -> step.action() instanceof Action.Repeat)
              : proof.createSlice(Reads.OWN);
      List<RaceWindow> windows = listWindows(context, proof, narrow, 1);
      windows.addAll(
          RaceWindow.scaleWeights(
              BackgroundWindows.listStaleReadWindows(
                  context, proof, proof.createSlice(Reads.UNCACHED)),
              STALE_READ_WEIGHT));
      windows.addAll(listWindows(context, proof, wide, WIDE_SLICE_FACTOR));
      return searchWindows(windows, 1);
    }

    /** Returns the first hit that no waived build has. */
    private Optional<Recording> searchWindows(List<RaceWindow> windows, int limitDivisor)
        throws InterruptedException {
      long endNanos = clock.getAsLong() + timeLimit.toNanos() / limitDivisor;
      IntPredicate hasBudget =
          replayCount ->
              (control == null || !control.hasFailed())
                  && replayCount < MAX_REPLAY_COUNT / limitDivisor
                  && (clock.getAsLong() - endNanos < 0
                      || (waivedHit != null
                          && replayCount < MIN_WAIVED_REPLAY_COUNT / limitDivisor));
      SuspensionSearch search = new SuspensionSearch(context, this::matchTrace, windows, hasBudget);
      for (Optional<Recording> hit = search.findNextHit();
          hit.isPresent() && (control == null || !control.awaitFailure());
          hit = search.findNextHit()) {
        if (context.passesOnBaseline(hit.get())) {
          if (waivers.listFailingBuilds(context, hit.get()).isEmpty()) {
            return hit;
          }
          waivedHit = waivedHit == null ? hit.get() : waivedHit;
        }
      }
      return Optional.empty();
    }
  }

  /** {@code factor} multiplies the weights. */
  private static List<RaceWindow> listWindows(
      SearchContext context, ProofSlice proof, Schedule slice, double factor) {
    List<RaceWindow> windows = new ArrayList<>();
    if (slice.countSteps() > MAX_STEP_COUNT) {
      return windows;
    }
    Schedule history = proof.getHistory();
    List<RaceWindow> overlapping = new ArrayList<>();
    for (Schedule order : listOrders(history, slice)) {
      Overlap.listOverlaps(history, order).stream()
          .flatMap(Overlap::streamPrefixes)
          .forEach(each -> overlapping.add(RaceConversion.createWindow(order, each)));
    }
    if (context.effort() > 0) {
      // Sampling takes up to a second for each step, and a campaign's runs have mostly done it.
      overlapping.replaceAll(each -> each.withPlainAccesses(history));
    }
    BiConsumer<List<RaceWindow>, Double> addKind =
        (added, weight) -> windows.addAll(RaceWindow.scaleWeights(added, factor * weight));
    addKind.accept(
        BackgroundWindows.listStaleReadWindows(context, proof, slice), STALE_READ_WEIGHT);
    addKind.accept(overlapping, OVERLAP_WEIGHT);
    addKind.accept(
        BackgroundWindows.listOverlapWindows(context, slice, Overlap.listOverlaps(history, slice)),
        BACKGROUND_OVERLAP_WEIGHT);
    addKind.accept(BackgroundWindows.listAllWindows(context, slice), OTHER_WEIGHT);
    return windows;
  }

  /**
   * The statements that one overlaps can have taken effect in another order than they were sent.
   */
  private static List<Schedule> listOrders(Schedule history, Schedule slice) {
    LongSet hashes = new LongOpenHashSet();
    return Linearizations.listOrders(history, slice).stream()
        .map(Supplier::get)
        .filter(order -> hashes.add(order.hashActions()))
        .limit(ORDER_COUNT)
        .toList();
  }
}
