package isofarm.search.feedback;

import isofarm.history.run.LevelShares;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.Settings;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Attributes a run's steps, novel patterns and sightings to the settings of its rounds. */
public final class RoundCredits {
  private final IntArrayList firstSteps = new IntArrayList();
  private final List<Settings> roundSettings = new ArrayList<>();
  private final double[] novelty = new double[SteeredLevels.LEVEL_COUNT];
  private final double[] sightings = new double[SteeredLevels.LEVEL_COUNT];

  public void addRound(Settings settings, int firstStep) {
    firstSteps.add(firstStep);
    roundSettings.add(settings);
  }

  public void addSighting(int stepIndex) {
    addCredit(sightings, findRound(stepIndex), 1);
  }

  void addNovelty(int stepIndex, double amount) {
    addCredit(novelty, findRound(stepIndex), amount);
  }

  public LevelShares computeShares(int stepCount) {
    double[] steps = new double[SteeredLevels.LEVEL_COUNT];
    for (int round = 0; round < firstSteps.size(); round++) {
      int endStep = round + 1 < firstSteps.size() ? firstSteps.getInt(round + 1) : stepCount;
      addCredit(steps, round, Math.max(0, endStep - firstSteps.getInt(round)));
    }
    return new LevelShares(
        quantizeShares(steps), quantizeShares(novelty), quantizeShares(sightings));
  }

  /** Returns the last round that starts at or before the step, or -1. */
  private int findRound(int stepIndex) {
    int index = Arrays.binarySearch(firstSteps.elements(), 0, firstSteps.size(), stepIndex);
    return index >= 0 ? index : -index - 2;
  }

  private void addCredit(double[] credits, int round, double amount) {
    if (round < 0) {
      return;
    }
    int offset = 0;
    for (Parameter parameter : SteeredLevels.STEERED_PARAMETERS) {
      credits[offset + roundSettings.get(round).getLevel(parameter)] += amount;
      offset += parameter.countLevels();
    }
  }

  private static byte[] quantizeShares(double[] credits) {
    double total = Arrays.stream(credits).sum() / SteeredLevels.STEERED_PARAMETERS.size();
    byte[] shares = new byte[credits.length];
    for (int level = 0; total > 0 && level < credits.length; level++) {
      shares[level] = (byte) Math.round(SteeredLevels.SCALE * credits[level] / total);
    }
    return shares;
  }
}
