package isofarm.execution;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** The last few samples of a measurement that drifts, as a latency does during warm-up. */
final class RecentSamples<T> {
  private static final int CAPACITY = 7;

  private final List<T> samples = new ArrayList<>();

  void addSample(T sample) {
    if (samples.size() == CAPACITY) {
      samples.remove(0);
    }
    samples.add(sample);
  }

  int countSamples() {
    return samples.size();
  }

  /** Requires a sample. */
  T drawSample(RandomGenerator random) {
    return samples.get(random.nextInt(samples.size()));
  }

  Optional<T> findMedian() {
    return samples.stream().sorted().skip(Math.max(0, samples.size() - 1) / 2).findFirst();
  }
}
