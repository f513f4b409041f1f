package isofarm.search.plan;

import isofarm.history.step.Verb;
import isofarm.search.dispatch.Injector;
import isofarm.search.dispatch.Stage;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import isofarm.search.swarm.SizePolicy;
import isofarm.search.workload.BulkPrograms;
import isofarm.search.workload.KeyGroup;
import isofarm.search.workload.KeySpace;
import isofarm.search.workload.Program;
import isofarm.search.workload.RoundContext;
import isofarm.search.workload.Workload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Consecutive rounds around one large structure in the target. In each phase, leading rounds are
 * parked with open transactions while bulk stages change the structure. Trailing rounds then run on
 * its keys.
 */
final class BuildUp {
  /** What the size counts. The order is that of the levels of {@link Parameter#BUILD_UP}. */
  enum Kind {
    ROWS(1),
    DELETED_ROWS(2),
    /** Versions of one key. Further leading rounds on that key would abort each other. */
    VERSIONS(4),
    COMMITS(3),
    /** Operations of one transaction, which is a member of the only round's cycles. */
    LOCKS(1),
    /** Milliseconds without a statement. */
    SLEEP(10),
    OPEN_TRANSACTIONS(3);

    /** The number of statements for each unit of size, or that a target could execute in it. */
    final int unitCost;

    Kind(int unitCost) {
      this.unitCost = unitCost;
    }
  }

  /** Exceeds the steps of nearly every leading round. A parked round never interrupts a stage. */
  private static final int STEPS_PER_ROUND = 100;

  /** With fewer idle sessions before a round, the dispatcher could not park another after it. */
  private static final int SESSIONS_FOR_TWO_ROUNDS = 12;

  private static final int SESSIONS_PER_PARKED_ROUND = 4;
  private static final int MINIMUM_LEADING_ROUNDS = 6;
  private static final int MAXIMUM_LEADING_ROUNDS = 40;
  private static final int STATEMENTS_PER_LEADING_ROUND = 100;
  private static final int STATEMENTS_PER_TRAILING_ROUND = 32;
  private static final int MAXIMUM_TRAILING_ROUNDS = 100;

  /** The first level of each gives short registers in one contiguous range. */
  private static final List<Parameter> KEY_FORMS =
      List.of(Parameter.SPELLING, Parameter.KEY_PREFIX, Parameter.HIGH_FIRST_BYTE, Parameter.LISTS);

  /** These would make a leading round conflict with the others, or take their sessions. */
  private static final List<Parameter> INTERFERENCES =
      List.of(
          Parameter.WIDE_SCANS,
          Parameter.LONG_LIVED,
          Parameter.IDLE_TRANSACTIONS,
          Parameter.FAN_OUT,
          Parameter.BURST);

  private final Kind kind;
  private final int size;
  private final Workload workload;
  private final SeededRandom random;
  private final KeySpace keySpace;
  private final int leadingRoundCount;
  private final int extraSessionCount;

  /** Each creates the bulk stages of one phase from its last leading round. */
  private final Queue<Function<RoundContext, List<Stage>>> phases;

  /** The groups with the loaded rows that no round has used, or the one with the versions. */
  private final List<KeyGroup> groups = new ArrayList<>();

  private int phaseRoundCount;
  private int remainingTrailingCount;

  BuildUp(Kind kind, int size, Workload workload, int extraSessionLimit) {
    this.kind = kind;
    this.size = size;
    this.workload = workload;
    random = workload.getRandom();
    keySpace = workload.createKeySpace();
    phases = new ArrayDeque<>(listPhases());
    int cost = size * kind.unitCost;
    leadingRoundCount =
        kind == Kind.VERSIONS || kind == Kind.LOCKS
            ? 1
            : Math.min(
                MAXIMUM_LEADING_ROUNDS,
                MINIMUM_LEADING_ROUNDS + cost / STATEMENTS_PER_LEADING_ROUND);
    extraSessionCount =
        Math.min(
            extraSessionLimit,
            SESSIONS_PER_PARKED_ROUND * (leadingRoundCount - 1)
                + (kind == Kind.OPEN_TRANSACTIONS ? size : 0));
    remainingTrailingCount =
        kind == Kind.COMMITS || kind == Kind.LOCKS || kind == Kind.SLEEP
            ? 0
            : Math.min(MAXIMUM_TRAILING_ROUNDS, cost / STATEMENTS_PER_TRAILING_ROUND);
  }

  private List<Function<RoundContext, List<Stage>>> listPhases() {
    return switch (kind) {
      // The second load splits pages on which parked rounds have read and locked rows.
      case ROWS ->
          List.of(
              round -> loadRows(round, size * 3 / 4, BulkPrograms.BATCH_SIZE),
              round ->
                  runSerially(
                      BulkPrograms.createUntrackedLoad(round, createGroups(round, size / 4))));
      case DELETED_ROWS ->
          List.of(
              round -> loadRows(round, size, BulkPrograms.BATCH_SIZE),
              round -> runSerially(BulkPrograms.createPartialDeletion(round, groups)),
              round -> runSerially(BulkPrograms.createFullMaintenance(round)));
      case VERSIONS -> List.of(round -> runSerially(BulkPrograms.createVersions(round, size)));
      case COMMITS -> List.of(round -> loadRows(round, size, 1));
      case LOCKS -> List.of(round -> List.of());
      case SLEEP -> List.of(round -> List.of(Stage.forSleep(size)));
      case OPEN_TRANSACTIONS -> List.of(this::openTransactions);
    };
  }

  boolean isFinished() {
    return phases.isEmpty() && remainingTrailingCount == 0;
  }

  int getExtraSessionCount() {
    return extraSessionCount;
  }

  /** Returns the steps until the next bulk stage has started; 0 for a round that is not parked. */
  int getParkSteps() {
    if (phases.isEmpty() || kind == Kind.LOCKS) {
      return 0;
    }
    return STEPS_PER_ROUND * (leadingRoundCount - phaseRoundCount)
        + (kind == Kind.OPEN_TRANSACTIONS ? 2 * size : 0);
  }

  Settings adjustSettings(Settings drawn) {
    Settings settings =
        drawn
            .withFirstLevels(SizePolicy.REUSE_LIMITERS)
            .withFirstLevels(phases.isEmpty() ? List.of() : INTERFERENCES)
            .withValue(Parameter.HIGH_FIRST_BYTE, 0)
            .withValue(Parameter.BUILD_UP, kind.ordinal() + 1);
    return switch (kind) {
      case ROWS, DELETED_ROWS -> settings;
      case VERSIONS -> settings.withFirstLevels(KEY_FORMS);
      case LOCKS ->
          settings
              .withFirstLevels(KEY_FORMS)
              .withFirstLevels(SizePolicy.COMPLICATIONS)
              .withValue(Parameter.PADDING, size);
      // These rounds have new keys, so only a preload gives them rows to update.
      case COMMITS, SLEEP, OPEN_TRANSACTIONS ->
          random.drawChance(50) ? settings.withValue(Parameter.PRELOAD, 100) : settings;
    };
  }

  KeyGroup selectGroup(Settings settings) {
    return switch (kind) {
      case ROWS, DELETED_ROWS, LOCKS ->
          settings.isEnabled(Parameter.KEY_REUSE) && !groups.isEmpty()
              ? groups.remove(random.drawIndex(groups.size()))
              : workload.createKeyGroup(keySpace, settings, false);
      case VERSIONS -> {
        if (groups.isEmpty()) {
          groups.add(workload.createKeyGroup(keySpace, settings, true));
        }
        yield groups.get(0);
      }
      // Keys far from the bulk's share no page lock with it, which would abort their cycles.
      case COMMITS, SLEEP, OPEN_TRANSACTIONS -> workload.createKeyGroup(settings, false);
    };
  }

  /** Counts a planned round, and returns the bulk stages that follow it. */
  List<Stage> acceptRound(RoundContext round, int idleSessionCount) {
    if (phases.isEmpty()) {
      remainingTrailingCount--;
      return List.of();
    }
    // The first round is planned before the dispatcher adds the extra sessions.
    int availableCount = idleSessionCount + (phaseRoundCount == 0 ? extraSessionCount : 0);
    if (++phaseRoundCount < leadingRoundCount && availableCount >= SESSIONS_FOR_TWO_ROUNDS) {
      return List.of();
    }
    phaseRoundCount = 0;
    return phases.remove().apply(round);
  }

  private List<Stage> runSerially(List<Program> programs) {
    return List.of(Stage.forSerialPrograms(programs, Injector.NONE, random.drawChance(50)));
  }

  private List<KeyGroup> createGroups(RoundContext round, int rowCount) {
    Settings settings = round.getSettings().withFirstLevels(KEY_FORMS);
    return Stream.generate(() -> workload.createKeyGroup(keySpace, settings, false))
        .limit(1 + rowCount / BulkPrograms.ROWS_PER_GROUP)
        .toList();
  }

  private List<Stage> loadRows(RoundContext round, int rowCount, int batchSize) {
    groups.addAll(createGroups(round, rowCount));
    return runSerially(BulkPrograms.createLoad(round, groups, batchSize));
  }

  /**
   * Each transaction is a stage that parks, so that a target with one writer at a time can end it.
   */
  private List<Stage> openTransactions(RoundContext round) {
    int parkSteps = 2 * size + STEPS_PER_ROUND * (leadingRoundCount + remainingTrailingCount);
    Injector parker =
        new Injector() {
          @Override
          public int drawParkSteps(Program program, Verb verb) {
            return verb.isOperation() ? parkSteps : 0;
          }
        };
    return BulkPrograms.createSingleAccesses(round, createGroups(round, size)).stream()
        .map(program -> Stage.forSerialPrograms(List.of(program), parker, false))
        .toList();
  }
}
