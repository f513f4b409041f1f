package isofarm.search.feedback;

import isofarm.history.run.LevelShares;
import isofarm.search.swarm.Parameter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Steers swarm weights by the feedback of all runs: toward levels that yield more novel patterns
 * per step than average, and away from levels that yield more sightings, which by then repeat known
 * bugs. Both factors are bounded, so that no level starves.
 */
public final class WeightSteering {
  /** Old runs fade, because a level's yield depends on the weights of the others. */
  private static final double DECAY = 0.98;

  /** Pseudo-count, in 255ths of a run, that pulls the lift of a rarely seen level toward 1. */
  private static final double PRIOR_SHARE = 40;

  private static final double MAXIMUM_NOVELTY_FACTOR = 1.6;
  private static final double MAXIMUM_SIGHTING_LIFT = 3;
  private static final int WEIGHT_SCALE = 4;

  /** The decayed sums of one kind of credit, and of the steps of the runs that earned any. */
  private static final class Lift {
    private final double[] credits = new double[SteeredLevels.LEVEL_COUNT];
    private final double[] steps = new double[SteeredLevels.LEVEL_COUNT];

    void addRun(byte[] creditShares, byte[] stepShares) {
      boolean hasCredit = false;
      for (byte share : creditShares) {
        hasCredit |= share != 0;
      }
      for (int level = 0; level < credits.length; level++) {
        credits[level] = DECAY * credits[level] + Byte.toUnsignedInt(creditShares[level]);
        steps[level] =
            DECAY * steps[level] + (hasCredit ? Byte.toUnsignedInt(stepShares[level]) : 0);
      }
    }

    double computeLift(int level, double minimum, double maximum) {
      double lift = (credits[level] + PRIOR_SHARE) / (steps[level] + PRIOR_SHARE);
      return Math.max(minimum, Math.min(maximum, lift));
    }
  }

  private final Lift novelty = new Lift();
  private final Lift sightings = new Lift();

  /** Adds one run; shares with another number of levels, such as none, are ignored. */
  public void acceptShares(LevelShares shares) {
    if (shares.steps().length == SteeredLevels.LEVEL_COUNT
        && shares.novelty().length == SteeredLevels.LEVEL_COUNT
        && shares.sightings().length == SteeredLevels.LEVEL_COUNT) {
      novelty.addRun(shares.novelty(), shares.steps());
      sightings.addRun(shares.sightings(), shares.steps());
    }
  }

  /** Returns the weights of the steered parameters, by name. */
  public Map<String, List<Integer>> computeWeights() {
    Map<String, List<Integer>> weights = new TreeMap<>();
    int level = 0;
    for (Parameter parameter : SteeredLevels.STEERED_PARAMETERS) {
      List<Integer> levelWeights = new ArrayList<>();
      for (int defaultWeight : parameter.copyDefaultWeights()) {
        // Squared, since dividing by the lift only evens out the levels' sightings.
        double sightingLift = sightings.computeLift(level, 1, MAXIMUM_SIGHTING_LIFT);
        double factor =
            novelty.computeLift(level, 1 / MAXIMUM_NOVELTY_FACTOR, MAXIMUM_NOVELTY_FACTOR)
                / (sightingLift * sightingLift);
        levelWeights.add((int) Math.ceil(WEIGHT_SCALE * defaultWeight * factor));
        level++;
      }
      weights.put(parameter.toString(), levelWeights);
    }
    return weights;
  }
}
