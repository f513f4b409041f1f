package isofarm.checker;

import java.util.ArrayList;
import java.util.List;

/** Keeps evenly spaced instances of a sequence of unknown length, in bounded memory. */
final class Sample<T> {
  private final int limit;
  private List<T> instances = new ArrayList<>();
  private int stride = 1;
  private int offerCount;

  Sample(int limit) {
    this.limit = limit;
  }

  void offerInstance(T instance) {
    if (offerCount++ % stride != 0) {
      return;
    }
    instances.add(instance);
    if (instances.size() == 2L * limit) {
      instances = selectInstances(limit);
      stride *= 2;
    }
  }

  int getOfferCount() {
    return offerCount;
  }

  /** Returns at most {@code quota} instances, and at most the sample's limit. */
  List<T> selectInstances(int quota) {
    int count = Math.min(instances.size(), Math.min(quota, limit));
    List<T> selected = new ArrayList<>(count);
    for (long index = 0; index < count; index++) {
      selected.add(instances.get((int) (index * instances.size() / count)));
    }
    return selected;
  }
}
