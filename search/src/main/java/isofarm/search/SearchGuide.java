package isofarm.search;

import isofarm.base.InvalidInputException;
import isofarm.config.Campaign;
import isofarm.config.SearchSettings;
import isofarm.history.run.KnownGroup;
import isofarm.history.run.RaceMode;
import isofarm.history.run.RunFeedback;
import isofarm.history.run.RunMode;
import isofarm.history.run.RunParameters;
import isofarm.history.run.TargetTimeouts;
import isofarm.search.RunLengthPolicy.RunLength;
import isofarm.search.feedback.BugAvoidance;
import isofarm.search.preempt.TriedLocations;
import isofarm.search.strategy.StrategyName;
import isofarm.search.swarm.SeededRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Chooses the parameters of a campaign's runs from the feedback of earlier ones. Losing its state
 * costs only a few short runs. Not thread-safe.
 */
public final class SearchGuide {
  /** The other runs keep the default weights, so that no setting is ever excluded. */
  private static final int AVOIDING_PERCENT = 80;

  private static final int STRESS_OPERATION_COUNT = 40_000;
  private static final Duration STRESS_TIME_LIMIT = Duration.ofSeconds(5);

  private final SearchSettings settings;
  private final StrategyName strategy;
  private final Duration duration;

  /** False for a lone run, whose seed fixes its length. */
  private final boolean hasClusterFaults;

  /** The modes differ in speed and in start time. */
  private final Map<RunMode, RunLengthPolicy> lengthPolicies = new EnumMap<>(RunMode.class);

  private final Map<RaceMode, RunLengthPolicy> preemptionLengthPolicies =
      new EnumMap<>(RaceMode.class);
  private final ModePolicy modePolicy;
  private final RacePolicy racePolicy;
  private final TriedLocations triedLocations = new TriedLocations();

  private final BitSet patterns = new BitSet();
  private int spanLimit;

  /** The measurements of the runs that started before the first one arrived, by failover time. */
  private final List<TargetTimeouts> measuredTimeouts = new ArrayList<>();

  /** Creates a guide whose seeds fix their runs, unless {@code campaign} sets a race share. */
  public SearchGuide(Campaign campaign) {
    this(campaign, false);
  }

  /** Returns a guide under which a default share of the runs race. */
  public static SearchGuide forFarm(Campaign campaign) {
    return new SearchGuide(campaign, true);
  }

  private SearchGuide(Campaign campaign, boolean allowsDefaultRaces) {
    racePolicy = new RacePolicy(campaign, allowsDefaultRaces);
    settings = campaign.search();
    strategy = StrategyName.parseName(settings.strategy());
    duration = campaign.duration();
    hasClusterFaults =
        allowsDefaultRaces
            && campaign.target().nodes() > 1
            && !campaign.target().faults().isEmpty();
    for (RaceMode races : List.of(RaceMode.PREEMPTIONS, RaceMode.SCENARIOS)) {
      preemptionLengthPolicies.put(races, new RunLengthPolicy(campaign, true));
    }
    modePolicy = new ModePolicy(campaign, allowsDefaultRaces);
    for (RunMode mode : RunMode.values()) {
      lengthPolicies.put(mode, new RunLengthPolicy(campaign));
    }
  }

  /** Throws {@link InvalidInputException} unless {@code name} is a strategy's name. */
  public static void validateStrategy(String name) {
    StrategyName.parseName(name);
  }

  /**
   * Returns the parameters of a run that is native, unless {@code execution} is {@code sandbox}.
   */
  public RunParameters chooseParameters(long seed) {
    return chooseParameters(seed, List.of(), false);
  }

  /**
   * Returns the parameters of the run of {@code seed}.
   *
   * @param hasSandbox whether {@code execution: auto} may choose the sandbox for this run
   */
  public RunParameters chooseParameters(
      long seed, Collection<KnownGroup> knownGroups, boolean hasSandbox) {
    // The complement keeps these draws independent of the run's own.
    SeededRandom random = new SeededRandom(~seed);
    int sessionCount =
        random.drawInteger(settings.sessions().minimum(), settings.sessions().maximum());
    boolean continuesTurn =
        hasSandbox && getLengthPolicy(RaceMode.NONE, RunMode.SANDBOX).hasRemainder();
    RaceMode races = racePolicy.chooseMode(seed, hasSandbox, continuesTurn);
    RunMode mode = continuesTurn ? RunMode.SANDBOX : modePolicy.chooseMode(races, hasSandbox);
    RunLengthPolicy lengthPolicy = getLengthPolicy(races, mode);
    boolean avoidsKnownBugs = random.drawChance(AVOIDING_PERCENT);
    RunLength ordinary = lengthPolicy.chooseLength(random);
    RunLength length =
        races.racesStatements() ? lengthPolicy.chooseRaceLength(ordinary, races) : ordinary;
    if (hasClusterFaults && mode == RunMode.SANDBOX && !races.needsSandbox()) {
      length = lengthPolicy.chooseOutageLength(ordinary, random);
    } else if (races == RaceMode.STRESS) {
      // What needs longer is left to the preemptions, and the history stays cheap to slice.
      length =
          new RunLength(
              Math.min(
                  STRESS_OPERATION_COUNT,
                  settings.operations() == null
                      ? STRESS_OPERATION_COUNT
                      : ordinary.operationCount()),
              STRESS_TIME_LIMIT);
    }
    int sleepMillis =
        races.racesStatements() || races.needsSandbox() || races == RaceMode.STRESS
            ? 0
            : SleepPolicy.drawSleepMillis(lengthPolicy.estimateTime(length), duration, random);
    RunParameters parameters =
        new RunParameters(
            RunParameters.FORMAT,
            strategy.toString(),
            sessionCount,
            length.operationCount(),
            length.timeLimit().plusMillis(sleepMillis),
            races,
            spanLimit,
            addRaceWeights(
                avoidsKnownBugs ? BugAvoidance.chooseWeights(knownGroups, random) : Map.of(),
                races,
                seed),
            sleepMillis,
            measuredTimeouts.isEmpty() ? null : measuredTimeouts.get(measuredTimeouts.size() / 2),
            mode,
            mode == RunMode.SANDBOX ? modePolicy.chooseStartOffset() : 0);
    if (hasSandbox || mode == RunMode.SANDBOX) {
      racePolicy.timeShare.startRun(parameters);
    }
    return parameters;
  }

  /** Sets the time of the calls that follow, from any monotonic clock. */
  public void advanceClock(long nanos) {
    racePolicy.timeShare.advanceClock(nanos);
  }

  /** Makes every further run an ordinary one, unless the campaign sets {@code race_share}. */
  public void stopDefaultRaces() {
    racePolicy.stopDefaultRaces();
  }

  /** While {@code isRequired}, every run that may use the sandbox has preemptions. */
  public void requirePreemptions(boolean isRequired) {
    racePolicy.requirePreemptions(isRequired);
  }

  /** Reports that a sighting has been reduced to a case that needs a preemption. */
  public void recordKnownRace() {
    racePolicy.recordKnownRace();
  }

  /** Reports that a sighting has been reduced to a case that needs no preemption. */
  public void recordKnownPlainBug() {
    racePolicy.recordKnownPlainBug();
  }

  private Map<String, List<Integer>> addRaceWeights(
      Map<String, List<Integer>> weights, RaceMode races, long seed) {
    List<Integer> filter = races.needsSandbox() ? triedLocations.createFilter(seed) : List.of();
    if (filter.isEmpty()) {
      return weights;
    }
    Map<String, List<Integer>> extended = new TreeMap<>(weights);
    extended.put(TriedLocations.WEIGHTS_KEY, filter);
    return extended;
  }

  private RunLengthPolicy getLengthPolicy(RaceMode races, RunMode mode) {
    return Objects.requireNonNull(
        races.needsSandbox() ? preemptionLengthPolicies.get(races) : lengthPolicies.get(mode));
  }

  public void acceptFeedback(RunParameters parameters, RunFeedback feedback) {
    racePolicy.timeShare.finishRun(parameters);
    if (parameters.races().racesStatements()) {
      racePolicy.acceptFeedback(parameters.races(), feedback);
      return;
    }
    racePolicy.recordAuditedRun(feedback.operationCount());
    if (parameters.races() == RaceMode.STRESS) {
      return; // Its speed says nothing about other runs.
    }
    getLengthPolicy(parameters.races(), parameters.mode()).acceptFeedback(feedback);
    if (parameters.races().needsSandbox()) {
      racePolicy.acceptFeedback(parameters.races(), feedback);
      triedLocations.addCounts(feedback.preemptionCounts());
    }
    if (parameters.timeouts() == null && feedback.timeouts() != null) {
      measuredTimeouts.add(feedback.timeouts());
      measuredTimeouts.sort(Comparator.comparingInt(TargetTimeouts::failoverMillis));
    }

    patterns.or(BitSet.valueOf(feedback.patterns()));
    // A run that only repeats the limit that it was given is no newer evidence.
    if (feedback.spanLimit() != parameters.spanLimit()) {
      spanLimit = feedback.spanLimit();
    }
  }

  public CoverageSummary summarizeCoverage() {
    return new CoverageSummary(patterns.cardinality());
  }
}
