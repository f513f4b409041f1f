package isofarm.target;

import isofarm.history.step.SourceFrame;
import java.util.List;

/** Compares call stacks of different builds. */
public final class StackSimilarity {
  /** The weight of each frame, relative to the one that it has called. */
  private static final double DECAY = 0.8;

  /** The part of a frame's weight that depends on its line. */
  private static final double LINE_WEIGHT = 0.25;

  /** At this distance of the lines, half of {@link #LINE_WEIGHT} remains. */
  private static final double LINE_SCALE = 10;

  private StackSimilarity() {}

  /**
   * Returns 1 for equal stacks, and 0 for stacks without a common function. The score is a weighted
   * longest common subsequence, in which inner frames count most.
   */
  public static double computeSimilarity(List<SourceFrame> first, List<SourceFrame> second) {
    double[] firstWeights = computeWeights(first);
    double[] secondWeights = computeWeights(second);
    double[][] scores = new double[first.size() + 1][second.size() + 1];
    for (int row = 0; row < first.size(); row++) {
      for (int column = 0; column < second.size(); column++) {
        double match =
            compareFrames(first.get(row), second.get(column))
                * Math.min(firstWeights[row], secondWeights[column]);
        scores[row + 1][column + 1] =
            Math.max(
                scores[row][column] + match,
                Math.max(scores[row][column + 1], scores[row + 1][column]));
      }
    }
    return scores[first.size()][second.size()];
  }

  /** The weights add up to 1. Library frames count little, since many locations share them. */
  private static double[] computeWeights(List<SourceFrame> frames) {
    double[] weights = new double[frames.size()];
    double weight = 1;
    double sum = 0;
    for (int index = 0; index < weights.length; index++) {
      boolean isLibrary = frames.get(index).isLibrary();
      weights[index] = isLibrary ? weight / 10 : weight;
      sum += weights[index];
      weight *= isLibrary ? 1 : DECAY;
    }
    for (int index = 0; index < weights.length; index++) {
      weights[index] /= sum;
    }
    return weights;
  }

  private static double compareFrames(SourceFrame first, SourceFrame second) {
    double distance = Math.abs(first.line() - second.line());
    return first.function().equals(second.function())
        ? 1 - LINE_WEIGHT * distance / (distance + LINE_SCALE)
        : 0;
  }
}
