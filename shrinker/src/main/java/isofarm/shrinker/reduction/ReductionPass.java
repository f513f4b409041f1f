package isofarm.shrinker.reduction;

/**
 * Proposes one kind of simplification to a {@link Reduction}, which adopts those that still fail. A
 * pass must change nothing but its argument, because a dry run repeats it on a copy.
 */
public interface ReductionPass {
  void runPass(Reduction reduction) throws InterruptedException;
}
