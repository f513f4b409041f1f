package isofarm.search.swarm;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** The random source of a run. Its draws are identical on every JDK and platform. */
public final class SeededRandom {
  private SplittableRandom random;

  public SeededRandom(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Makes all later draws depend on {@code seed} alone. */
  public void resetSeed(long seed) {
    random = new SplittableRandom(seed);
  }

  public long drawSeed() {
    return random.nextLong();
  }

  /** Returns an integer from 0 to {@code bound - 1}. */
  public int drawIndex(int bound) {
    return (int) (((random.nextLong() >>> 32) * bound) >>> 32);
  }

  /** Returns an integer from {@code minimum} to {@code maximum}, inclusive. */
  public int drawInteger(int minimum, int maximum) {
    return minimum + drawIndex(maximum - minimum + 1);
  }

  /** Returns true with a probability of {@code percent} in 100. */
  public boolean drawChance(int percent) {
    return percent > 0 && drawIndex(100) < percent;
  }

  /** Returns a number that is uniform in [0, 1). */
  public double drawFraction() {
    return random.nextDouble();
  }

  public double drawExponential(double mean) {
    return -mean * StrictMath.log(1 - random.nextDouble());
  }

  /** Returns an integer from {@code minimum} to {@code maximum} whose logarithm is uniform. */
  public int drawLogUniform(int minimum, int maximum) {
    return (int) (minimum * StrictMath.pow((maximum + 1.0) / minimum, random.nextDouble()));
  }

  /** Returns a heavy-tailed integer: it exceeds {@code n * minimum} with probability 1/n. */
  public int drawPareto(int minimum, int maximum) {
    return (int) Math.min(maximum, minimum / (1 - random.nextDouble()));
  }

  /** Returns an index into {@code weights} with probability proportional to its weight. */
  public int drawWeightedIndex(int[] weights) {
    int total = 0;
    for (int weight : weights) {
      total += weight;
    }
    int remainder = drawIndex(total);
    int index = 0;
    while (remainder >= weights[index]) {
      remainder -= weights[index++];
    }
    return index;
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(drawIndex(elements.size()));
  }

  public void shuffleElements(List<?> elements) {
    for (int index = elements.size() - 1; index > 0; index--) {
      Collections.swap(elements, index, drawIndex(index + 1));
    }
  }
}
