package isofarm.yardstick.evaluation;

import isofarm.yardstick.catalog.Build;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The measurements of one night of one job: one line of scores.jsonl.
 *
 * @param job the name of the job's directory
 * @param night counts from 1
 * @param addedBugNames the bugs that the previous night's build lacked; all of them on night 1
 * @param examinedCount the lines of the triage log or, if it is empty, the stored findings
 * @param firstFindingSeconds the earliest among cases and pending findings; infinite without any
 * @param losses one for each added bug without a case, if diagnosis is on
 */
public record Score(
    String job,
    int night,
    Build build,
    List<String> addedBugNames,
    long statementCount,
    long sightingCount,
    long examinedCount,
    double fuzzSeconds,
    double drainSeconds,
    double firstFindingSeconds,
    int unfinishedTaskCount,
    List<Group> groups,
    List<Loss> losses) {

  /** A row of the report, with this night's cases, best first. */
  record Group(String id, String title, boolean isNew, boolean isIntroduced, List<Case> cases) {
    boolean hasCaseOf(String bugName) {
      return cases.stream().anyMatch(each -> each.showsOnly(bugName));
    }

    boolean hasBestCaseOf(String bugName) {
      return !cases.isEmpty() && cases.get(0).showsOnly(bugName);
    }
  }

  /** A published or masked case, with the bugs that explain it. */
  record Case(
      String id,
      List<String> bugNames,
      String label,
      int operationCount,
      double publishedAfterSeconds) {
    boolean showsOnly(String bugName) {
      return bugNames.equals(List.of(bugName));
    }
  }

  /** Returns the added bugs for which some group satisfies {@code condition}. */
  List<String> listAddedBugs(BiPredicate<Group, String> condition) {
    return addedBugNames.stream()
        .filter(bugName -> groups.stream().anyMatch(group -> condition.test(group, bugName)))
        .toList();
  }

  long countGroups(Predicate<Group> condition) {
    return groups.stream().filter(condition).count();
  }

  Stream<Case> streamCases() {
    return groups.stream().flatMap(group -> group.cases().stream());
  }

  /** Returns infinity if there is no case. */
  double findFirstCaseSeconds() {
    return streamCases()
        .mapToDouble(Case::publishedAfterSeconds)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  double computeStatementRate() {
    return statementCount / fuzzSeconds;
  }
}
