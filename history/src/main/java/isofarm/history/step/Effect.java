package isofarm.history.step;

/**
 * A read, scan, put, append or delete that a statement amounts to.
 *
 * @param operation the index of {@code source} among its transaction's operations
 * @param request has no {@link ScanOptions}; the rows of {@code reply} keep their returned order
 */
public record Effect(int operation, Statement source, Request request, Reply reply) {
  public int getStepIndex() {
    return source.stepIndex();
  }
}
