package isofarm.search;

import isofarm.history.proof.Observation;
import isofarm.history.run.Excuse;
import isofarm.target.ExcuseCounter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The keys that the sightings of a run with faults have cited. A write that a fault has lost or
 * repeated shows again at each later read of its key, behind ever more unrelated faults. Such a
 * sighting costs several times as much to reduce as the first, and gives the same case.
 */
final class DamagedKeys {
  private final Set<String> keys = new HashSet<>();

  /** Returns those of {@code sightings} whose keys no earlier one has cited, earliest first. */
  List<Sighting> selectFirstSightings(List<Sighting> sightings, ExcuseCounter excuses) {
    List<Sighting> selected = new ArrayList<>();
    for (Sighting sighting :
        sightings.stream().sorted(Comparator.comparingInt(Sighting::stepCount)).toList()) {
      List<String> cited =
          sighting.failure().proof().listEvidence().stream().map(Observation::key).toList();
      if (Collections.disjoint(keys, cited)) {
        keys.addAll(cited);
        selected.add(sighting);
      } else {
        excuses.countExcuse(Excuse.DAMAGED_KEY);
      }
    }
    return selected;
  }
}
