package isofarm.benchmarks.coordinator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A thread-safe sample of durations. */
final class Latencies {
  private final List<Long> nanos = new ArrayList<>();

  synchronized void addSince(long startNanos) {
    nanos.add(System.nanoTime() - startNanos);
  }

  synchronized int getCount() {
    return nanos.size();
  }

  synchronized void clearSamples() {
    nanos.clear();
  }

  synchronized String formatQuantiles() {
    if (nanos.isEmpty()) {
      return "no sample";
    }
    Collections.sort(nanos);
    return "min %.0f, p50 %.1f, p99 %.0f, max %.0f ms (n=%d)"
        .formatted(getMillis(0), getMillis(0.5), getMillis(0.99), getMillis(1), nanos.size());
  }

  private double getMillis(double quantile) {
    return nanos.get(Math.max(0, (int) Math.ceil(quantile * nanos.size()) - 1)) / 1e6;
  }
}
