package isofarm.verdict;

import java.util.List;
import java.util.Map;

/** A simulated build, with the probability that each defect fails a schedule that reaches it. */
record Build(String name, Map<Defect, Double> rates) {
  BuildId getId() {
    return new BuildId(name);
  }

  double getRate(Defect defect) {
    return rates.getOrDefault(defect, 0.0);
  }

  double getRate(List<Defect> reachedDefects) {
    return reachedDefects.stream().mapToDouble(this::getRate).max().orElse(0);
  }
}
