package isofarm.search.feedback;

import isofarm.search.swarm.Settings;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The settings of the round that was running at each step of a run. */
public final class RoundLog {
  private final NavigableMap<Integer, Settings> settingsByFirstStep = new TreeMap<>();

  /** Records that a round starts or resumes at {@code firstStep}. */
  public void addRound(Settings settings, int firstStep) {
    settingsByFirstStep.put(firstStep, settings);
  }

  /** Returns the names of the level ranges that the round at {@code stepIndex} was in. */
  List<String> listFeatures(int stepIndex) {
    Map.Entry<Integer, Settings> round = settingsByFirstStep.floorEntry(stepIndex);
    return LevelRange.ALL.stream()
        .filter(range -> round != null && range.containsSettings(round.getValue()))
        .map(LevelRange::feature)
        .toList();
  }
}
