package isofarm.search.plan;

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
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rounds around one large structure in the target. The leading rounds are parked with
 * open transactions while a bulk stage builds it, and the trailing rounds run on its keys.
 */
final class BuildUp {
  /** What the size counts. The order is that of the levels of {@link Parameter#BUILD_UP}. */
  enum Kind {
    ROWS(1, 6, true),
    DELETED_ROWS(2, 6, true),
    /** Versions of one key. Further leading rounds on that key would abort each other. */
    VERSIONS(4, 1, true),
    COMMITS(3, 6, false),
    /** Operations of one transaction, which is a member of the only round's cycles. */
    LOCKS(1, 1, false),
    /** Time without a statement. A fast target could execute 3 statements in one unit. */
    SLEEP(3, 6, false);

    /** The number of statements for each unit of size. */
    final int unitCost;

    private final int leadingRoundLimit;
    private final boolean hasTrailingRounds;

    Kind(int unitCost, int leadingRoundLimit, boolean hasTrailingRounds) {
      this.unitCost = unitCost;
      this.leadingRoundLimit = leadingRoundLimit;
      this.hasTrailingRounds = hasTrailingRounds;
    }
  }

  /** Exceeds the steps of all leading rounds. A parked round never interrupts the bulk stage. */
  private static final int PARK_STEPS = 600;

  /** With fewer idle sessions before a round, the dispatcher could not park another after it. */
  private static final int SESSIONS_FOR_TWO_ROUNDS = 12;

  private static final int SLEEP_UNITS_PER_MILLISECOND = 16;
  private static final int UNITS_PER_TRAILING_ROUND = 32;
  private static final int TRAILING_ROUND_LIMIT = 100;

  /** The first level of each gives short registers in one contiguous range. */
  private static final List<Parameter> KEY_FORMS =
      List.of(Parameter.SPELLING, Parameter.KEY_PREFIX, Parameter.HIGH_FIRST_BYTE, Parameter.LISTS);

  private final Kind kind;
  private final int size;
  private final Workload workload;
  private final SeededRandom random;
  private final KeySpace keySpace;

  /** The groups with the loaded rows that no round has used, or the one with the versions. */
  private final List<KeyGroup> groups = new ArrayList<>();

  private int remainingLeadingCount;
  private int remainingTrailingCount;

  BuildUp(Kind kind, int size, Workload workload) {
    this.kind = kind;
    this.size = size;
    this.workload = workload;
    random = workload.getRandom();
    keySpace = workload.createKeySpace();
    remainingLeadingCount = kind.leadingRoundLimit;
    remainingTrailingCount =
        kind.hasTrailingRounds
            ? Math.min(TRAILING_ROUND_LIMIT, size / UNITS_PER_TRAILING_ROUND)
            : 0;
  }

  boolean isFinished() {
    return remainingLeadingCount == 0 && remainingTrailingCount == 0;
  }

  int getParkSteps() {
    return remainingLeadingCount > 0 && kind != Kind.LOCKS ? PARK_STEPS : 0;
  }

  Settings adjustSettings(Settings drawn) {
    Settings settings =
        drawn
            .withFirstLevels(SizePolicy.REUSE_LIMITERS)
            .withValue(Parameter.HIGH_FIRST_BYTE, 0)
            .withValue(Parameter.BUILD_UP, kind.ordinal() + 1);
    return switch (kind) {
      case VERSIONS -> settings.withFirstLevels(KEY_FORMS);
      case LOCKS ->
          settings
              .withFirstLevels(KEY_FORMS)
              .withFirstLevels(SizePolicy.COMPLICATIONS)
              .withValue(Parameter.PADDING, size);
      default -> settings;
    };
  }

  KeyGroup selectGroup(Settings settings) {
    if (kind == Kind.VERSIONS) {
      if (groups.isEmpty()) {
        groups.add(workload.createKeyGroup(keySpace, settings, true));
      }
      return groups.get(0);
    }
    return settings.isEnabled(Parameter.KEY_REUSE) && !groups.isEmpty()
        ? groups.remove(random.drawIndex(groups.size()))
        : workload.createKeyGroup(keySpace, settings, false);
  }

  /** Counts a planned round, and returns the bulk stage if it follows this round. */
  @Nullable Stage acceptRound(RoundContext round, int idleSessionCount) {
    if (remainingLeadingCount == 0) {
      remainingTrailingCount--;
      return null;
    }
    remainingLeadingCount =
        idleSessionCount < SESSIONS_FOR_TWO_ROUNDS ? 0 : remainingLeadingCount - 1;
    return remainingLeadingCount > 0 ? null : createBulkStage(round);
  }

  private @Nullable Stage createBulkStage(RoundContext round) {
    return switch (kind) {
      case ROWS -> createSerialStage(createLoad(round, BulkPrograms.BATCH_SIZE));
      case DELETED_ROWS -> {
        List<Program> programs = new ArrayList<>(createLoad(round, BulkPrograms.BATCH_SIZE));
        programs.addAll(BulkPrograms.createPartialDeletion(round, groups));
        yield createSerialStage(programs);
      }
      case VERSIONS -> createSerialStage(BulkPrograms.createVersions(round, size));
      case COMMITS -> createSerialStage(createLoad(round, 1));
      case LOCKS -> null;
      case SLEEP -> Stage.forSleep(size / SLEEP_UNITS_PER_MILLISECOND);
    };
  }

  private Stage createSerialStage(List<Program> programs) {
    return Stage.forSerialPrograms(programs, Injector.NONE, random.drawChance(50));
  }

  private List<Program> createLoad(RoundContext round, int batchSize) {
    Settings settings = round.getSettings().withFirstLevels(KEY_FORMS);
    while (groups.size() * BulkPrograms.ROWS_PER_GROUP < size) {
      groups.add(workload.createKeyGroup(keySpace, settings, false));
    }
    return BulkPrograms.createLoad(round, groups, batchSize);
  }
}
