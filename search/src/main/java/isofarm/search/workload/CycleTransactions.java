package isofarm.search.workload;

import isofarm.history.proof.EdgeType;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.workload.PartialOrder.Event;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Generates transactions and an interleaving from a forbidden dependency cycle, as diy generates
 * litmus tests.
 *
 * <p>Each edge asks for the statement order that would produce it in a correct database. Not all
 * edges can have that order, so they are served in random sequence and the later ones get weaker
 * orders. The target must then block, abort or hide a version to break the cycle, and a wrong
 * decision completes it.
 */
public final class CycleTransactions {
  /** How often a transaction's two accesses take the order that needs a snapshot to succeed. */
  private static final int REVERSED_ACCESS_PERCENT = 15;

  private final RoundContext round;
  private final SeededRandom random;
  private final CycleShape shape;
  private final int length;

  /** Serves the rw edges first. Otherwise a third of the short cycles run serially. */
  private final boolean isConcurrent;

  /**
   * The rw edge whose read follows the writer's commit, or -1. A target finds that conflict by
   * another path than one whose write comes second.
   */
  private final int lateEdge;

  private final List<Program> programs = new ArrayList<>();

  /** By edge, the statement index of the access at its source and at its destination. */
  private final int[] sourceAccesses;

  private final int[] destinationAccesses;

  private CycleTransactions(RoundContext round, CycleShape shape) {
    this.round = round;
    this.shape = shape;
    random = round.random;
    length = shape.edges().size();
    isConcurrent = round.drawChance(Parameter.CONCURRENT_CYCLES);
    lateEdge = round.drawChance(Parameter.LATE_READS) ? shape.edges().indexOf(EdgeType.RW) : -1;
    sourceAccesses = new int[length];
    destinationAccesses = new int[length];
  }

  /** Returns the cycle's transactions and bystanders with ranked statements, in starting order. */
  public static List<Program> createPrograms(RoundContext round, CycleShape shape) {
    return new CycleTransactions(round, shape).generatePrograms();
  }

  private List<Program> generatePrograms() {
    List<Integer> edges = new ArrayList<>();
    for (int index = 0; index < length; index++) {
      programs.add(createMember(index));
      edges.add(index);
    }
    PartialOrder order = new PartialOrder(programs);
    random.shuffleElements(edges);
    if (isConcurrent) {
      edges.sort(Comparator.comparing(edge -> shape.edges().get(edge) != EdgeType.RW));
    }
    edges.forEach(edge -> constrainEdge(order, edge));
    int rankCount = order.assignRanks(random);
    FanOut.addReplicas(round, programs, round.keys.subList(shape.countKeys(), round.keys.size()));
    Padding.padOneProgram(round, programs.subList(0, length));
    Program firstToEnd =
        Collections.min(
            programs.subList(0, length), Comparator.comparingDouble(Program::getEndRank));
    programs.addAll(
        new Bystanders(
                round,
                firstToEnd.listWrittenKeys(),
                round.keys.subList(0, shape.countKeys()),
                firstToEnd.getEndRank(),
                rankCount)
            .createPrograms());
    programs.sort(Comparator.comparingDouble(program -> program.statements().get(0).rank()));
    return programs;
  }

  private Program createMember(int outgoing) {
    int incoming = (outgoing + length - 1) % length;
    boolean writesOutgoing = shape.edges().get(outgoing) != EdgeType.RW;
    boolean writesIncoming = shape.edges().get(incoming) != EdgeType.WR;
    boolean mayWrite = writesOutgoing || writesIncoming;
    TransactionBuilder transaction = new TransactionBuilder(round);
    int extraCount = random.drawInteger(0, round.settings.getValue(Parameter.EXTRA_OPERATIONS));
    int leadingCount = random.drawInteger(0, extraCount);
    addExtraAccesses(transaction, leadingCount, mayWrite);
    boolean isOutgoingFirst =
        outgoing != lateEdge && !random.drawChance(writesOutgoing ? 50 : REVERSED_ACCESS_PERCENT);
    if (isOutgoingFirst) {
      sourceAccesses[outgoing] = transaction.addAccess(getKey(outgoing), writesOutgoing);
    }
    destinationAccesses[incoming] = transaction.addAccess(getKey(incoming), writesIncoming);
    if (!isOutgoingFirst) {
      sourceAccesses[outgoing] = transaction.addAccess(getKey(outgoing), writesOutgoing);
    }
    addExtraAccesses(transaction, extraCount - leadingCount, mayWrite);
    transaction.addRepeats(mayWrite);
    // A rolled-back member breaks the cycle, but tests that its writes stay invisible.
    return transaction.buildProgram(
        !random.drawChance(round.settings.getValue(Parameter.ROLLBACKS) / 4));
  }

  private void addExtraAccesses(TransactionBuilder transaction, int count, boolean mayWrite) {
    for (int index = 0; index < count; index++) {
      Key key = random.drawChance(50) ? drawCycleKey() : round.group.createFillerKey();
      transaction.addAccess(key, mayWrite && random.drawChance(35));
    }
  }

  /** Adds the first feasible order of the edge, starting from a randomly chosen strength. */
  private void constrainEdge(PartialOrder order, int edge) {
    int next = (edge + 1) % length;
    Event source = new Event(edge, sourceAccesses[edge]);
    Event destination = new Event(next, destinationAccesses[edge]);
    if (shape.edges().get(edge) == EdgeType.RW) {
      if (edge == lateEdge
          && order.addConstraint(new Event(edge, 1), locateEnd(next))
          && order.addConstraint(locateEnd(next), source)) {
        return;
      }
      boolean isOrdered =
          (random.drawChance(30) && order.addConstraint(source, destination))
              || (random.drawChance(40) && order.addConstraint(source, locateEnd(next)))
              || order.addConstraint(new Event(edge, 1), locateEnd(next));
      if (!isOrdered && random.drawChance(50)) {
        order.addConstraint(new Event(edge, 0), locateEnd(next));
      }
    } else {
      boolean isOrdered =
          (random.drawChance(isConcurrent && length == 2 ? 0 : 75)
                  && order.addConstraint(locateEnd(edge), new Event(next, 0)))
              || (random.drawChance(70) && order.addConstraint(locateEnd(edge), destination));
      if (!isOrdered) {
        order.addConstraint(source, destination);
      }
    }
  }

  private Key drawCycleKey() {
    return round.keys.get(random.drawIndex(shape.countKeys()));
  }

  private Key getKey(int edge) {
    return round.keys.get(shape.keyIndexes().get(edge));
  }

  private Event locateEnd(int program) {
    return new Event(program, programs.get(program).statements().size() - 1);
  }
}
