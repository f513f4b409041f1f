package isofarm.history.step;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/**
 * Statements that are read from their steps on demand, so that a long history is not held twice.
 */
final class StatementList extends AbstractList<Statement> implements RandomAccess {
  private final List<Step> steps;
  private final int[] indexPairs;

  /**
   * Creates a view of {@code steps}.
   *
   * @param indexPairs for each statement, the index of its request and that of its reply; the
   *     second is complemented if the statement counts as {@link Reply#CLOSED}
   */
  StatementList(List<Step> steps, int[] indexPairs) {
    this.steps = steps;
    this.indexPairs = indexPairs;
  }

  @Override
  public Statement get(int index) {
    int start = indexPairs[2 * index];
    int replyIndex = indexPairs[2 * index + 1];
    Step first = steps.get(start);
    if (replyIndex < 0) {
      return new Statement(start, ~replyIndex, first.request(), Reply.CLOSED);
    }
    return new Statement(
        start,
        replyIndex,
        first.request(),
        (replyIndex == start ? first : steps.get(replyIndex)).reply());
  }

  @Override
  public int size() {
    return indexPairs.length / 2;
  }
}
