package isofarm.shrinker.reduction;

/**
 * Proposes one kind of simplification to a {@link Reduction}, which adopts those that still fail.
 */
public interface ReductionPass {
  void runPass(Reduction reduction) throws InterruptedException;
}
