package isofarm.shrinker.cause;

import isofarm.shrinker.feature.WorkloadFeature;
import isofarm.shrinker.reduction.EditPass;
import isofarm.shrinker.reduction.Reducer;
import isofarm.shrinker.reduction.Reduction;
import isofarm.shrinker.reduction.ReductionPass;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an analysis from slipping from a bug of waits or pauses to a simpler bug of the build.
 *
 * <p>Suppose that one bug loses a read lock after a wait, and another takes none on an absent key.
 * In a finding of the first, the wait cannot be removed. Once the write that creates the key is
 * gone, it can. So a simplification is rejected if it makes such a feature unnecessary.
 */
final class SlipGuard implements Reduction.GainTest {
  private static final List<WorkloadFeature> GUARDED_FEATURES =
      List.of(WorkloadFeature.PAUSE_POINT, WorkloadFeature.DEADLOCK, WorkloadFeature.LOCK_WAIT);

  /** Removes the most significant feature that the start needs, if there is one. */
  private @Nullable EditPass removal;

  /** Removes the guarded features that {@code reduction} does not need, and guards the rest. */
  void findNeededFeature(Reduction reduction) throws InterruptedException {
    if (removal != null) {
      reduction.forgetRejections();
    }
    removal = null;
    List<EditPass> passes = GUARDED_FEATURES.stream().map(EditPass::new).toList();
    new Reducer(List.<ReductionPass>copyOf(passes)).runPasses(reduction);
    removal =
        passes.stream()
            .filter(pass -> pass.editAllSites(reduction, reduction.getCurrent()).isPresent())
            .findFirst()
            .orElse(null);
  }

  boolean hasNeededFeature() {
    return removal != null;
  }

  @Override
  public boolean isGain(Reduction reduction, Recording candidate) throws InterruptedException {
    if (!Complexity.isSimpler(candidate, reduction.getCurrent())) {
      return false;
    }
    EditPass guarded = removal;
    if (guarded == null) {
      return true;
    }
    Optional<Schedule> withoutFeature = guarded.editAllSites(reduction, candidate);
    // An edit can fail to remove a wait, and a hit that still has the feature shows nothing.
    return withoutFeature.isPresent()
        && reduction
            .findHit(withoutFeature.get())
            .filter(hit -> guarded.editAllSites(reduction, hit).isEmpty())
            .isEmpty();
  }
}
