package isofarm.cli.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.cli.verdict.Behavior.Kind;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks each night's report against the bugs that its build and the earlier builds had. */
final class NightOracle {
  private static final Set<String> TARGET_FAILURES = Set.of("crash", "hang", "error-reply");
  private static final Set<String> FAILING = Set.of("new", "still-failing", "regressed");

  private static final int SUFFICIENT_STATEMENT_COUNT = 2_000;

  /** What the earlier reports have told the user about a bug. */
  private enum BugState {
    UNREPORTED,
    FAILING,
    ABSENT,
    /** The bug was absent or hidden in a night that could not decide all of its groups. */
    UNDECIDED
  }

  private record Group(
      String id, Kind kind, String status, String verdict, boolean isMuted, boolean hasCase) {
    static Group parseGroup(JsonNode group) {
      return new Group(
          group.get("id").asText(),
          TARGET_FAILURES.contains(group.get("anomaly").asText())
              ? Kind.TARGET_FAILURE
              : Kind.ANOMALY,
          group.get("status").asText(),
          group.get("verdict").asText(),
          group.get("muted").asBoolean(),
          !group.get("case_ids").isEmpty() || !group.get("retests").isEmpty());
    }

    boolean isAbsent() {
      return verdict.equals("absent") || status.equals("lapsed");
    }

    /** Replay cannot decide the group, and its bug was sighted too rarely for a lapse so far. */
    boolean awaitsLapse() {
      return verdict.equals("undecidable") && !isAbsent();
    }

    boolean isFailing() {
      return FAILING.contains(status);
    }
  }

  private final Map<Kind, BugState> bugStates = new EnumMap<>(Kind.class);
  private final Map<String, Group> lastDecidedGroups = new HashMap<>();
  private final Map<String, String> lastEdits = new HashMap<>();
  private final Map<Kind, Boolean> wasMutedByKind = new EnumMap<>(Kind.class);
  private final NightLog log = new NightLog();
  private final Map<String, Integer> editIndexes = new HashMap<>();
  private List<Group> previousGroups = List.of();

  /** Returns the {@code isofarm group} subcommand for each group that {@code night} edits. */
  Map<String, String> planEdits(Night night) {
    Map<String, String> edits = new TreeMap<>();
    if (night.togglesMuting()) {
      boolean mutes = previousGroups.stream().noneMatch(Group::isMuted);
      for (Group group : previousGroups) {
        edits.put(group.id(), mutes ? "mute" : "unmute");
        wasMutedByKind.put(group.kind(), mutes);
        editIndexes.put(group.id(), log.countNights());
      }
    }
    lastEdits.putAll(edits);
    return edits;
  }

  /** Returns whether an overloaded machine sent too few statements for any verdict but 3. */
  static boolean isStarved(Night night, int exitCode, JsonNode report) {
    // Only a drain timeout on a build with a bug can end between a sighting and its upload.
    long permittedLossCount =
        night.ending() == Night.Ending.TIMED_OUT && !night.isCorrectExcept(Kind.CORRECT)
            ? report.at("/totals/lost_sighting_count").asLong()
            : 0;
    return exitCode == 3
        && !night.hasKind(Kind.UNUSABLE)
        && report.at("/seeds/issued").asLong() > 0
        && report.at("/totals/statement_count").asLong() < SUFFICIENT_STATEMENT_COUNT
        && report.at("/totals/sighting_count").asLong() == permittedLossCount
        && report.get("groups").findValuesAsText("status").stream().noneMatch(FAILING::contains);
  }

  /** A killed or starved night reports no bug, but its retests may have shown one absent. */
  void recordNightWithoutVerdict(Night night) {
    log.addNight(night, /* hasVerdict= */ false);
    bugStates.replaceAll(
        (kind, state) ->
            state == BugState.FAILING && !night.hasKind(kind) ? BugState.UNDECIDED : state);
    lastDecidedGroups.values().removeIf(group -> group.isFailing() && !night.hasKind(group.kind()));
  }

  void checkNight(Night night, int exitCode, JsonNode report) {
    List<Group> groups = new ArrayList<>();
    report.get("groups").forEach(group -> groups.add(Group.parseGroup(group)));
    assertThat(report.at("/verdict/exit_code").asInt()).isEqualTo(exitCode);
    assertThat(report.at("/seeds/issued").asLong()).as("issued seeds").isPositive();
    report.get("groups").forEach(group -> checkRetests(night, group));
    checkExitCode(night, exitCode, groups);
    if (exitCode == 3 && night.isCorrectExcept(Kind.CORRECT)) {
      assertThat(report.at("/verdict/reason").asText()).contains("a lapse needs more fuzzing");
    }
    groups.forEach(group -> checkGroup(night, group));
    for (Kind kind : List.of(Kind.ANOMALY, Kind.TARGET_FAILURE)) {
      checkBug(night, kind, groups.stream().filter(group -> group.kind() == kind).toList());
    }
    assertThat(groups.stream().map(Group::id))
        .as("groups with a case are never forgotten")
        .containsAll(previousGroups.stream().filter(Group::hasCase).map(Group::id).toList());
    previousGroups = groups;
    log.addNight(night, /* hasVerdict= */ true);
  }

  /** Replay must decide every reliable case, and so every group that has nothing else. */
  private void checkRetests(Night night, JsonNode group) {
    boolean mayBeUndecidable = !group.get("pending_retests").isEmpty();
    for (JsonNode retest : group.get("retests")) {
      if (retest.at("/case/label").asText().equals("flaky")) {
        mayBeUndecidable = true;
      } else if (night.isCorrectExcept(Kind.CORRECT)) {
        assertThat(retest.at("/result/verdict").asText())
            .as("%s on a correct build", retest)
            .isIn(
                log.predictVerdicts(
                    Integer.parseInt(retest.at("/case/campaign_id").asText().substring(1)),
                    Group.parseGroup(group).kind()));
      }
    }
    // On a build with another bug, that one can make a pending finding undecidable.
    if (!mayBeUndecidable
        || (night.isCorrectExcept(Kind.CORRECT)
            && !log.mayNeedLapse(Group.parseGroup(group).kind()))) {
      assertThat(group.get("verdict").asText()).as("%s", group).isNotEqualTo("undecidable");
    }
  }

  private static void checkExitCode(Night night, int exitCode, List<Group> groups) {
    Set<String> selected =
        night.failOn().equals("any") ? FAILING : Set.of(night.failOn().split(","));
    if (night.isCorrectExcept(Kind.CORRECT)) {
      assertThat(exitCode)
          .as("exit code of a correct build")
          .isEqualTo(
              groups.stream().anyMatch(each -> each.awaitsLapse() && !each.isMuted()) ? 3 : 0);
    } else if (night.hasKind(Kind.UNUSABLE)) {
      assertThat(exitCode).as("exit code of an unusable build").isEqualTo(3);
    } else if (groups.stream()
        .anyMatch(each -> !each.isMuted() && selected.contains(each.status()))) {
      assertThat(exitCode).as("exit code with a selected group").isEqualTo(1);
    } else {
      assertThat(groups).as("groups of a build with a bug").anyMatch(Group::isFailing);
      assertThat(exitCode).as("exit code with accepted bugs only").isIn(0, 3);
    }
  }

  private void checkGroup(Night night, Group group) {
    if (lastEdits.containsKey(group.id())) {
      assertThat(group.isMuted())
          .as("muting of %s", group)
          .isIn(
              "mute".equals(lastEdits.get(group.id()))
                  ? log.predictMuting(
                      editIndexes.get(group.id()),
                      night,
                      group.kind(),
                      group.isFailing() && group.hasCase())
                  : Set.of(false));
    } else if (group.isMuted()) {
      assertThat(wasMutedByKind)
          .as("inherited muting of %s", group)
          .containsEntry(group.kind(), true);
    }
    if (!group.hasCase()) {
      return;
    }
    if (night.hasKind(group.kind())) {
      assertThat(group.isAbsent()).as("absence of %s, whose bug is present", group).isFalse();
    } else if (night.isCorrectExcept(Kind.CORRECT) && !group.verdict().equals("undecidable")) {
      assertThat(group.status()).as("%s", group).isEqualTo("fixed");
    }
    Group previous = lastDecidedGroups.get(group.id());
    if (group.isFailing() && previous != null) {
      assertThat(group.status())
          .as("%s after %s", group, previous)
          .isEqualTo(previous.isFailing() ? "still-failing" : "regressed");
    }
    if (group.isFailing() || group.isAbsent()) {
      lastDecidedGroups.put(group.id(), group);
    }
  }

  /** Checks all groups of one bug together, because provisional groups change their ids. */
  private void checkBug(Night night, Kind kind, List<Group> groups) {
    BugState state = bugStates.getOrDefault(kind, BugState.UNREPORTED);
    List<String> statuses = groups.stream().filter(Group::isFailing).map(Group::status).toList();
    String description = "failing statuses of the " + kind + " that was " + state;
    if (!night.hasKind(kind)) {
      assertThat(statuses).as(description).isEmpty();
    } else if (night.isCorrectExcept(kind)) {
      assertThat(statuses).as(description).isNotEmpty();
    }
    if (!statuses.isEmpty()) {
      assertThat(statuses).as(description).isSubsetOf(log.predictFailingStatuses(kind));
      switch (state) {
        case UNREPORTED -> assertThat(statuses).as(description).containsOnly("new");
        case FAILING -> assertThat(statuses).as(description).doesNotContain("regressed");
        case ABSENT -> assertThat(statuses).as(description).doesNotContain("still-failing");
        case UNDECIDED -> {}
      }
      bugStates.put(
          kind, groups.stream().allMatch(Group::isFailing) ? BugState.FAILING : BugState.UNDECIDED);
    } else if (night.isCorrectExcept(Kind.CORRECT) && !groups.isEmpty()) {
      assertThat(groups)
          .as("groups on a correct build")
          .allMatch(each -> each.isAbsent() || each.awaitsLapse());
      bugStates.put(
          kind, groups.stream().allMatch(Group::isAbsent) ? BugState.ABSENT : BugState.UNDECIDED);
    } else if (!groups.isEmpty()) {
      bugStates.put(kind, state == BugState.ABSENT ? state : BugState.UNDECIDED);
    } else {
      assertThat(state).as("state of the %s without a group", kind).isEqualTo(BugState.UNREPORTED);
    }
  }
}
