package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.GroupEdit;
import isofarm.verdict.FailOn;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random nights with edits of groups between them. Each bug has one case, and the exit code must be
 * 0 exactly if the manual calls each bug of the build muted.
 */
class GroupEditSimulationTest {
  private static final int NIGHT_COUNT = 10;
  private static final List<String> BUGS = List.of("a", "b", "c");

  private final BuildDriver builds = new BuildDriver();
  private final NightDriver nights = builds.nights;
  private final Map<String, String> caseIdsByBug = new TreeMap<>();
  private final Map<String, String> groupIdsByBug = new TreeMap<>();
  private final Set<String> presentBugs = new TreeSet<>();
  private final Set<String> mutedBugs = new TreeSet<>();

  /** The muted bugs that the present build has fixed. Their groups are still shown as muted. */
  private final Set<String> fixedBugs = new TreeSet<>();

  private final List<String> trace = new ArrayList<>();
  private Random random;

  static IntStream listSeeds() {
    return IntStream.range(0, 150);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void editsMuteWhatTheManualSays(int seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    for (int night = 0; night < NIGHT_COUNT; night++) {
      runNight();
      for (int count = 0; count < 3 && !groupIdsByBug.isEmpty(); count++) {
        editGroup();
      }
    }
  }

  /** The random sequences have no two bugs with one cause. */
  @ParameterizedTest
  @CsvSource({"g1,0", "g2,1"})
  void splitGroupIsMutedAgainOnlyByAMergeIntoTheMutedGroup(String targetId, int expected) {
    builds.startBuild("a", "b", "c");
    builds.publishCase("a", "first");
    String movedId = builds.publishCase("b", "first");
    builds.publishCase("c", "second");
    nights.editGroup("g1", new GroupEdit.Mute(true));
    String newId = nights.editGroup("g1", new GroupEdit.Split(List.of(movedId)));

    nights.editGroup(newId, new GroupEdit.Merge(targetId));

    builds.startBuild("a", "b");
    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expected);
  }

  private void runNight() {
    for (String bug : BUGS) {
      if (random.nextInt(presentBugs.contains(bug) ? 6 : 2) == 0 && !presentBugs.remove(bug)) {
        presentBugs.add(bug);
      }
    }
    builds.startBuild(presentBugs.toArray(String[]::new));
    for (String bug : presentBugs) {
      if (!caseIdsByBug.containsKey(bug)) {
        caseIdsByBug.put(bug, builds.publishCase(bug, bug));
      }
    }
    fixedBugs.clear();
    mutedBugs.stream().filter(bug -> !presentBugs.contains(bug)).forEach(fixedBugs::add);
    mutedBugs.removeAll(fixedBugs);
    trace.add("build " + presentBugs);
    assertThat(nights.computeExitCode(FailOn.ANY))
        .as("exit code after %s", trace)
        .isEqualTo(mutedBugs.containsAll(presentBugs) ? 0 : 1);
    // A fix of a part of a group splits it.
    caseIdsByBug.forEach((bug, id) -> groupIdsByBug.put(bug, getGroupId(id)));
  }

  private void editGroup() {
    String bug = drawElement(groupIdsByBug.keySet());
    String groupId = groupIdsByBug.get(bug);
    String targetId = drawElement(groupIdsByBug.values());
    List<String> bugs = listBugs(groupId);
    List<String> targetBugs = listBugs(targetId);
    if (!presentBugs.containsAll(bugs)) {
      return;
    }
    int choice = random.nextInt(5);
    if (choice <= 2) {
      applyEdit(groupId, new GroupEdit.Mute(choice < 2));
      setMuted(bugs, choice < 2);
    } else if (choice == 3 && bugs.size() > 1) {
      groupIdsByBug.put(
          bug, applyEdit(groupId, new GroupEdit.Split(List.of(caseIdsByBug.get(bug)))));
      mutedBugs.remove(bug);
    } else if (!targetId.equals(groupId) && targetBugs.stream().noneMatch(fixedBugs::contains)) {
      List<String> failingBugs = targetBugs.stream().filter(presentBugs::contains).toList();
      applyEdit(groupId, new GroupEdit.Merge(targetId));
      setMuted(bugs, !failingBugs.isEmpty() && mutedBugs.containsAll(failingBugs));
      bugs.forEach(each -> groupIdsByBug.put(each, targetId));
    }
  }

  private String applyEdit(String groupId, GroupEdit edit) {
    trace.add(groupIdsByBug + " " + groupId + " " + edit);
    return nights.editGroup(groupId, edit);
  }

  private void setMuted(List<String> bugs, boolean isMuted) {
    mutedBugs.removeAll(bugs);
    mutedBugs.addAll(isMuted ? bugs : List.of());
  }

  private List<String> listBugs(String groupId) {
    return BUGS.stream().filter(bug -> groupId.equals(groupIdsByBug.get(bug))).toList();
  }

  private String getGroupId(String caseId) {
    return builds.farm.machine.readState(
        view -> GroupRules.getGroupId(view.state, GroupMember.parseId(view.state, caseId)));
  }

  private String drawElement(Collection<String> elements) {
    return List.copyOf(elements).get(random.nextInt(elements.size()));
  }
}
