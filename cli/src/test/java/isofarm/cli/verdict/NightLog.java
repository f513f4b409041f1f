package isofarm.cli.verdict;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.cli.verdict.Behavior.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The nights of a sequence so far, one for each campaign, and the expectations that follow from
 * them.
 */
final class NightLog {
  private final List<Night> nights = new ArrayList<>();
  private final List<JsonNode> reports = new ArrayList<>();

  /** {@code report} is the missing node for a killed night. */
  void addNight(Night night, JsonNode report) {
    nights.add(night);
    reports.add(report);
  }

  int countNights() {
    return nights.size();
  }

  /**
   * Returns the verdict of a reliable case on a correct build with a bundle: {@code fixed} for its
   * first absence since it failed, and {@code absent} afterwards. A night with a bug can end before
   * the retest or mask its result, so only its report tells whether it counts. Both verdicts are
   * returned only if a killed night would have changed the expectation.
   */
  Set<String> predictVerdicts(JsonNode retestedCase, Kind kind) {
    Set<String> expected = new HashSet<>(Set.of("fixed"));
    int campaignNumber = Integer.parseInt(retestedCase.get("campaign_id").asText().substring(1));
    for (int index = campaignNumber; index < nights.size(); index++) {
      Night night = nights.get(index);
      JsonNode report = reports.get(index);
      String next = night.hasKind(kind) ? "fixed" : "absent";
      if (report.isMissingNode()) {
        expected.add(next);
      } else if (night.isCorrectExcept(Kind.CORRECT)
          || (!night.hasKind(Kind.UNUSABLE)
              && hasVerdict(
                  report, retestedCase, night.hasKind(kind) ? "still-failing" : "fixed"))) {
        expected = new HashSet<>(Set.of(next));
      }
    }
    return expected;
  }

  /**
   * Returns the permitted values of {@code muted} in {@code current}, for a group that was muted
   * during the night at {@code editIndex}. Another build with the bug may show a new variant, which
   * also ends the muting.
   */
  Set<Boolean> predictMuting(int editIndex, Night current, Kind kind, boolean hasFailingCase) {
    List<Night> sinceEdit = nights.subList(editIndex, nights.size());
    List<Behavior> mutedBehaviors = nights.get(editIndex - 1).behaviors();
    if (Stream.concat(sinceEdit.stream(), Stream.of(current))
        .dropWhile(night -> night.behaviors().equals(mutedBehaviors))
        .noneMatch(night -> night.hasKind(kind))) {
      return Set.of(true);
    }
    return hasFailingCase
            && sinceEdit.stream().anyMatch(night -> night.isCorrectExcept(Kind.CORRECT))
        ? Set.of(false)
        : Set.of(true, false);
  }

  private static boolean hasVerdict(JsonNode report, JsonNode retestedCase, String verdict) {
    return report
        .get("groups")
        .valueStream()
        .flatMap(group -> group.get("retests").valueStream())
        .filter(retest -> retest.at("/case/id").equals(retestedCase.get("id")))
        .anyMatch(retest -> retest.at("/result/verdict").asText().equals(verdict));
  }
}
