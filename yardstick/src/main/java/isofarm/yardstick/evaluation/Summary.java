package isofarm.yardstick.evaluation;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Formats scores as three Markdown tables: the nights, the missed bugs, and the totals. */
public final class Summary {
  private final List<Score> scores;
  private final StringBuilder text = new StringBuilder();

  public Summary(List<Score> scores) {
    this.scores =
        scores.stream()
            .sorted(Comparator.comparing(Score::job).thenComparing(Score::night))
            .toList();
  }

  public String formatTables() {
    text.setLength(0);
    addNights();
    addHeader("job", "night", "bug without a case", "lost", "schedules that show it");
    for (Score score : scores) {
      for (Loss loss : score.losses()) {
        addRow(
            score.job(), score.night(), loss.bugName(), loss.stage().formatName(), loss.detail());
      }
    }
    addHeader("total", "result");
    addCombinedTotals(selectScores(score -> score.night() == 1 && countBugs(score) > 1));
    addLaterNightTotals();
    addGroupsPerBug("several bugs", selectScores(score -> countBugs(score) > 1));
    addGroupsPerBug("one bug", selectScores(score -> countBugs(score) == 1));
    List<Score> alone = selectScores(score -> score.night() == 1 && countBugs(score) == 1);
    addDistribution("one bug alone: first case, s", alone, Score::findFirstCaseSeconds);
    addDistribution("one bug alone: drain, s", alone, Score::drainSeconds);
    selectScores(score -> countBugs(score) == 0).stream()
        .collect(groupingBy(score -> score.build().formatName(), TreeMap::new, toList()))
        .forEach(
            (name, clean) ->
                addDistribution(
                    name + ": statements a second", clean, Score::computeStatementRate));
    return text.toString();
  }

  private void addNights() {
    addHeader(
        "job",
        "night",
        "added bugs",
        "with a case",
        "with a best case",
        "groups",
        "new",
        "introduced",
        "sightings",
        "examined",
        "statements/s",
        "labels",
        "first finding s",
        "first case s",
        "drain s");
    for (Score score : scores) {
      addRow(
          score.job(),
          score.night(),
          score.addedBugNames().size(),
          score.listAddedBugs(Score.Group::hasCaseOf).size(),
          score.listAddedBugs(Score.Group::hasBestCaseOf).size(),
          score.groups().size(),
          score.countGroups(Score.Group::isNew),
          score.countGroups(Score.Group::isIntroduced),
          score.sightingCount(),
          score.examinedCount(),
          formatNumber(score.computeStatementRate()),
          score.streamCases().map(Score.Case::label).distinct().sorted().collect(joining(" ")),
          formatNumber(score.firstFindingSeconds()),
          formatNumber(score.findFirstCaseSeconds()),
          formatNumber(score.drainSeconds()));
    }
  }

  private void addCombinedTotals(List<Score> combined) {
    addBugRatio("bugs with a case", combined, Score.Group::hasCaseOf);
    addBugRatio("bugs with a group's best case", combined, Score.Group::hasBestCaseOf);
    combined.stream()
        .flatMap(score -> score.losses().stream())
        .collect(groupingBy(Loss::stage, TreeMap::new, counting()))
        .forEach((stage, count) -> addRow("bugs lost: " + stage.formatName(), count));
    addRatio("sightings that were examined", combined, Score::examinedCount, Score::sightingCount);
    addRatio(
        "cases that no single bug explains",
        combined,
        score -> score.streamCases().filter(each -> each.bugNames().size() != 1).count(),
        score -> score.streamCases().count());
    addRatio(
        "groups per bug with a case, on the first night",
        combined,
        score -> score.groups().size(),
        score -> score.listAddedBugs(Score.Group::hasCaseOf).size());
    addDistribution("several bugs: drain, s", combined, Score::drainSeconds);
  }

  private void addLaterNightTotals() {
    List<Score> later = selectScores(score -> score.night() > 1);
    addBugRatio("added bugs with a case", later, Score.Group::hasCaseOf);
    addMarkTotals("`new`", later, Score.Group::isNew);
    addMarkTotals("`introduced`", later, Score.Group::isIntroduced);
  }

  private void addMarkTotals(String mark, List<Score> later, Predicate<Score.Group> isMarked) {
    addBugRatio(
        "added bugs with a case in a group marked " + mark,
        later,
        (group, bugName) -> isMarked.test(group) && group.hasCaseOf(bugName));
    addRatio(
        "unchanged nights with a group marked " + mark,
        later.stream().filter(score -> score.addedBugNames().isEmpty()).toList(),
        score -> Math.min(1, score.countGroups(isMarked)),
        score -> 1);
  }

  /** Counts only jobs of several nights, and only bugs that have a case on one of those nights. */
  private void addGroupsPerBug(String label, List<Score> selected) {
    long groupCount = 0;
    long bugCount = 0;
    for (List<Score> nights : selected.stream().collect(groupingBy(Score::job)).values()) {
      if (nights.stream().anyMatch(score -> score.night() > 1)) {
        groupCount +=
            nights.stream().mapToLong(score -> score.countGroups(Score.Group::isNew)).sum();
        bugCount +=
            nights.stream()
                .flatMap(Score::streamCases)
                .map(Score.Case::bugNames)
                .filter(bugNames -> bugNames.size() == 1)
                .distinct()
                .count();
      }
    }
    addQuotient(label + ": new groups per bug, over all nights", groupCount, bugCount);
  }

  private void addBugRatio(
      String label, List<Score> selected, BiPredicate<Score.Group, String> condition) {
    addRatio(
        label,
        selected,
        score -> score.listAddedBugs(condition).size(),
        score -> score.addedBugNames().size());
  }

  private void addRatio(
      String label,
      List<Score> selected,
      ToLongFunction<Score> numerator,
      ToLongFunction<Score> denominator) {
    addQuotient(
        label,
        selected.stream().mapToLong(numerator).sum(),
        selected.stream().mapToLong(denominator).sum());
  }

  private void addQuotient(String label, long numerator, long denominator) {
    if (denominator > 0) {
      double quotient = (double) numerator / denominator;
      addRow(label, String.format(Locale.ROOT, "%d / %d = %.3f", numerator, denominator, quotient));
    }
  }

  private void addDistribution(
      String label, List<Score> selected, ToDoubleFunction<Score> measure) {
    List<String> values =
        selected.stream().mapToDouble(measure).sorted().mapToObj(Summary::formatNumber).toList();
    if (!values.isEmpty()) {
      int count = values.size();
      addRow(
          label,
          "median %s, range %s to %s, of %s"
              .formatted(values.get(count / 2), values.get(0), values.get(count - 1), count));
    }
  }

  private void addHeader(Object... titles) {
    text.append('\n');
    addRow(titles);
    addRow(Collections.nCopies(titles.length, "---").toArray());
  }

  private void addRow(Object... cells) {
    text.append(Stream.of(cells).map(String::valueOf).collect(joining(" | ", "| ", " |\n")));
  }

  private List<Score> selectScores(Predicate<Score> condition) {
    return scores.stream().filter(condition).toList();
  }

  private static int countBugs(Score score) {
    return score.build().bugNames().size();
  }

  private static String formatNumber(double value) {
    return Double.isFinite(value) ? Long.toString(Math.round(value)) : "none";
  }
}
