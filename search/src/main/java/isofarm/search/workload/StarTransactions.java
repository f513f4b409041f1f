package isofarm.search.workload;

import isofarm.history.step.Verb;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.workload.StarShape.Leaf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Generates transactions and an interleaving from several cycles that share their first committer.
 *
 * <p>A condition such as an old snapshot, a large write set or an overwritten version costs more
 * statements than a cycle does, and one cycle tests only one kind of decision under it. Here the
 * condition is set up once, around the center's commit, and each leaf tests another decision. A
 * leaf that the target aborts or that only reads does not mask the others.
 */
public final class StarTransactions {
  private static final int PAD_BOTH_PERCENT = 30;
  private static final int PADDED_READER_PERCENT = 40;
  private static final int EARLIEST_READ_PERCENT = 15;
  private static final int EARLY_WRITE_PERCENT = 8;
  private static final int LATE_WRITE_PERCENT = 60;
  private static final int WRITE_FIRST_PERCENT = 15;
  private static final int FILLER_WRITE_PERCENT = 65;
  private static final int ORDERING_READ_PERCENT = 85;
  private static final int REVERSED_READS_PERCENT = 25;
  private static final int REPEATED_READ_PERCENT = 15;
  private static final int READ_AFTER_WRITE_PERCENT = 70;
  private static final int READ_AFTER_PIVOT_PERCENT = 35;
  private static final int EARLY_BEGIN_PERCENT = 20;
  private static final int FILLER_PERCENT = 30;

  /** Exceeds the ranks of the leaves, so that a bystander can outlast them. */
  private static final int RANKS_AFTER_END = 4;

  /** An operation of a leaf, and its position in the interleaving. */
  private record Access(Key key, boolean isWrite, double rank) {}

  private final RoundContext round;
  private final SeededRandom random;
  private final StarShape shape;

  /** The center's write on which the leaves test a decision. */
  private final Key testedKey;

  /** The center's other write, which makes a wrong decision provable. */
  private final Key witnessKey;

  /** The key that the center reads and a write skew leaf writes. */
  private final Key skewKey;

  private final List<Program> programs = new ArrayList<>();

  // The center's statements have the ranks 0 to endRank. Bystanders mostly run at endRank + 0.5.
  private int testedWriteRank;
  private int witnessWriteRank;
  private int endRank;

  private StarTransactions(RoundContext round, StarShape shape) {
    this.round = round;
    this.shape = shape;
    random = round.random;
    testedKey = round.keys.get(0);
    witnessKey = round.keys.get(1);
    skewKey = round.keys.get(Math.min(2, shape.countKeys() - 1));
  }

  /** Returns the center, the leaves and bystanders with ranked statements, in starting order. */
  public static List<Program> createPrograms(RoundContext round, StarShape shape) {
    return new StarTransactions(round, shape).generatePrograms();
  }

  private List<Program> generatePrograms() {
    Program center = createCenter();
    for (Leaf leaf : shape.leaves()) {
      switch (leaf) {
        case LOST_UPDATE -> addLostUpdate();
        case READ_SKEW -> addReadSkew();
        case FRACTURED_READ -> addLaterReader(witnessKey, 0);
        case WRITE_SKEW -> addPivot(skewKey);
        case READ_ONLY_ANOMALY -> addReadOnlyAnomaly(round.keys.get(shape.countKeys() - 1));
      }
    }
    // The leaves are in random order. A target has more to validate for one that writes.
    Program paddedLeaf =
        programs.stream()
            .filter(leaf -> leaf.hasVerb(Verb::isWrite) || random.drawChance(PADDED_READER_PERCENT))
            .findFirst()
            .orElse(programs.get(0));
    List<Program> paddedPrograms = List.of(center, paddedLeaf);
    if (random.drawChance(PAD_BOTH_PERCENT)) {
      paddedPrograms.forEach(program -> Padding.padOneProgram(round, List.of(program)));
    } else {
      Padding.padOneProgram(round, paddedPrograms);
    }
    programs.add(center);
    programs.addAll(
        new Bystanders(
                round,
                List.of(testedKey),
                round.keys.subList(0, shape.countKeys()),
                endRank,
                endRank + RANKS_AFTER_END)
            .createPrograms());
    programs.sort(Comparator.comparingDouble(program -> program.statements().get(0).rank()));
    return programs;
  }

  private Program createCenter() {
    List<Key> keys = new ArrayList<>(List.of(testedKey, witnessKey));
    if (shape.leaves().contains(Leaf.WRITE_SKEW)) {
      keys.add(skewKey);
    }
    random.shuffleElements(keys);
    TransactionBuilder transaction = new TransactionBuilder(round);
    addFillerAccess(transaction, true);
    for (Key key : keys) {
      if (key == testedKey) {
        // Only a read orders two writes of a register.
        if (!key.isList
            && shape.leaves().contains(Leaf.LOST_UPDATE)
            && random.drawChance(ORDERING_READ_PERCENT)) {
          transaction.addRead(key);
        }
        testedWriteRank = transaction.addWrite(key);
      } else if (key == witnessKey) {
        witnessWriteRank = transaction.addWrite(key);
      } else {
        transaction.addRead(key);
      }
    }
    addFillerAccess(transaction, true);
    transaction.addRepeats(true);
    Program center =
        transaction.buildProgram(
            !random.drawChance(round.settings.getValue(Parameter.ROLLBACKS) / 4));
    List<Statement> statements = center.statements();
    endRank = statements.size() - 1;
    for (int rank = 0; rank <= endRank; rank++) {
      statements.set(rank, statements.get(rank).withRank(rank));
    }
    return center;
  }

  /** A write ahead of the center's would block the center on most targets, so it is rare. */
  private void addLostUpdate() {
    // A repeated value of the tested key does not show which version the leaf read.
    boolean mayReadWitness = testedKey.isList || round.settings.isEnabled(Parameter.EQUAL_VALUES);
    Key readKey = mayReadWitness && random.drawChance(50) ? witnessKey : testedKey;
    double readRank = random.drawChance(EARLIEST_READ_PERCENT) ? -1 : drawRankBeforeEnd(-1);
    double writeRank;
    if (random.drawChance(EARLY_WRITE_PERCENT)) {
      writeRank = readRank;
    } else if (random.drawChance(LATE_WRITE_PERCENT)) {
      writeRank = drawRankAfterEnd();
    } else {
      writeRank = drawRankBeforeEnd(Math.max(readRank, testedWriteRank));
    }
    addLeaf(new Access(readKey, false, readRank), new Access(testedKey, true, writeRank));
  }

  /** The first read often meets an uncommitted write, and the second meets a committed one. */
  private void addReadSkew() {
    boolean isReversed = random.drawChance(REVERSED_READS_PERCENT);
    Key firstKey = isReversed || random.drawChance(REPEATED_READ_PERCENT) ? testedKey : witnessKey;
    int writeRank = firstKey == testedKey ? testedWriteRank : witnessWriteRank;
    addLeaf(
        new Access(
            firstKey,
            false,
            drawRankBeforeEnd(random.drawChance(READ_AFTER_WRITE_PERCENT) ? writeRank : -1)),
        new Access(isReversed ? witnessKey : testedKey, false, drawRankAfterEnd()));
  }

  /** Adds a leaf that misses the center's write of the tested key, and writes {@code key}. */
  private void addPivot(Key key) {
    double firstRank = drawRankBeforeEnd(-1);
    boolean isLateRead = round.drawChance(Parameter.LATE_READS);
    double secondRank =
        isLateRead || random.drawChance(50) ? drawRankAfterEnd() : drawRankBeforeEnd(firstRank);
    if (isLateRead || random.drawChance(WRITE_FIRST_PERCENT)) {
      addLeaf(new Access(key, true, firstRank), new Access(testedKey, false, secondRank));
    } else {
      addLeaf(new Access(testedKey, false, firstRank), new Access(key, true, secondRank));
    }
  }

  private void addReadOnlyAnomaly(Key key) {
    addPivot(key);
    // After the pivot's commit, only the reader is left to be stopped.
    double pivotEnd = programs.get(programs.size() - 1).getEndRank();
    addLaterReader(key, random.drawChance(READ_AFTER_PIVOT_PERCENT) ? Math.nextUp(pivotEnd) : 0);
  }

  /** Adds a leaf that begins after the center ends, either before or after the bystanders. */
  private void addLaterReader(Key otherKey, double minimumOtherRank) {
    List<Key> keys =
        minimumOtherRank > 0 || random.drawChance(50)
            ? List.of(testedKey, otherKey)
            : List.of(otherKey, testedKey);
    double firstRank = endRank + (random.drawChance(50) ? 0.25 : 0.75);
    addLeaf(
        new Access(keys.get(0), false, firstRank),
        new Access(
            keys.get(1),
            false,
            Math.max(minimumOtherRank, random.drawChance(50) ? firstRank : drawRankAfterEnd())));
  }

  private void addLeaf(Access first, Access second) {
    TransactionBuilder transaction = new TransactionBuilder(round);
    boolean mayWrite = first.isWrite || second.isWrite;
    addFillerAccess(transaction, mayWrite);
    int firstIndex = transaction.addAccess(first.key, first.isWrite);
    transaction.addAccess(second.key, second.isWrite);
    addFillerAccess(transaction, mayWrite);
    transaction.addRepeats(mayWrite);
    Program leaf = transaction.buildProgram(true);
    List<Statement> statements = leaf.statements();
    int endIndex = statements.size() - 1;
    double commitRank = Math.max(second.rank, drawRankAfterEnd());
    for (int index = 0; index <= endIndex; index++) {
      double rank = index <= firstIndex ? first.rank : index < endIndex ? second.rank : commitRank;
      statements.set(index, statements.get(index).withRank(rank));
    }
    // Some targets take the snapshot at BEGIN, and others at the first operation.
    if (random.drawChance(EARLY_BEGIN_PERCENT)) {
      statements.set(0, statements.get(0).withRank(first.rank - random.drawFraction() * 3));
    }
    programs.add(leaf);
  }

  /** Sometimes adds an access that causes no conflict, so that the others are not always first. */
  private void addFillerAccess(TransactionBuilder transaction, boolean mayWrite) {
    if (round.settings.isEnabled(Parameter.EXTRA_OPERATIONS) && random.drawChance(FILLER_PERCENT)) {
      transaction.addAccess(
          round.group.createFillerKey(), mayWrite && random.drawChance(FILLER_WRITE_PERCENT));
    }
  }

  /** Returns a rank between {@code minimum} and the center's end. */
  private double drawRankBeforeEnd(double minimum) {
    return minimum + random.drawFraction() * (endRank - minimum);
  }

  /** Returns a rank after the center's end and the bystanders that follow it. */
  private double drawRankAfterEnd() {
    return endRank + 1 + random.drawFraction();
  }
}
