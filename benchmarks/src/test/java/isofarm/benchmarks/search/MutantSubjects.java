package isofarm.benchmarks.search;

import isofarm.base.EnumNames;
import isofarm.benchmarks.search.mutant.Fault;
import isofarm.benchmarks.search.mutant.MutantDriver;
import isofarm.benchmarks.search.mutant.Trigger;
import isofarm.config.Campaign;
import isofarm.config.SearchSettings;
import isofarm.config.SessionRange;
import isofarm.config.TargetSpec;
import isofarm.target.Instance;
import java.util.ArrayList;
import java.util.List;

/** Presents the in-process mutants as subjects. */
public final class MutantSubjects {
  /** An in-process run is too fast for the time-based choice of run lengths. */
  private static final int MUTANT_OPERATION_COUNT = 20_000;

  /** Gives the largest threshold about the run length of a campaign on the stand-in. */
  private static final int OPERATIONS_PER_THRESHOLD = 24;

  private MutantSubjects() {}

  /** Returns every fault under every one of {@code triggers}. */
  public static List<Subject> listMutants(List<Trigger> triggers) {
    List<Subject> subjects = new ArrayList<>();
    for (Fault fault : Fault.values()) {
      for (Trigger trigger : triggers) {
        String name = EnumNames.formatName(fault) + "/" + trigger.getName();
        subjects.add(
            new Subject(
                name,
                false,
                createMutantCampaign(fault, trigger),
                () -> new Instance(new MutantDriver(fault, trigger))));
      }
    }
    return subjects;
  }

  private static Campaign createMutantCampaign(Fault fault, Trigger trigger) {

    int operationCount =
        Math.max(MUTANT_OPERATION_COUNT, OPERATIONS_PER_THRESHOLD * trigger.getThreshold());
    return Campaign.forTarget(
            "mutant",
            TargetSpec.forCommand(List.of("unused")),
            fault.getLevel(),
            fault.getViolatedModel())
        .withSearch(
            new SearchSettings(
                SessionRange.DEFAULT, "portfolio", 0.0, operationCount, List.of(), List.of()));
  }
}
