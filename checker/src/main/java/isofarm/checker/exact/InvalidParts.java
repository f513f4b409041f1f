package isofarm.checker.exact;

import isofarm.checker.inference.Inference;
import isofarm.config.ConsistencyModel;
import isofarm.history.table.History;
import isofarm.history.table.KeyType;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Searches a long history for a part that has no valid execution, whichever of its transactions
 * with an unknown outcome committed. A valid history has no such part.
 */
final class InvalidParts {
  /** The transactions nearest to a center would have almost the same part. */
  private static final int COVERED_MEMBER_COUNT = 4;

  /** A part can take 50 ms. */
  private static final int MAXIMUM_CENTER_COUNT = 512;

  private final History history;
  private final Inference inference;
  private final Contributors contributors;
  private final ConsistencyModel model;
  private final Int2ObjectOpenHashMap<CandidateWrites> candidatesByKey =
      new Int2ObjectOpenHashMap<>();

  InvalidParts(
      History history, Inference inference, Contributors contributors, ConsistencyModel model) {
    this.history = history;
    this.inference = inference;
    this.contributors = contributors;
    this.model = model;
  }

  /** Returns the keys of the first invalid part around one of {@code centers}, which it clears. */
  BitSet findInvalidKeys(BitSet centers) {
    BitSet keys = new BitSet();
    int centerCount = 0;
    for (int center = centers.nextSetBit(0);
        center >= 0 && keys.isEmpty() && centerCount++ < MAXIMUM_CENTER_COUNT;
        center = centers.nextSetBit(center + 1)) {
      IntList members =
          Neighborhood.listTransactions(
              history, inference.getKeyAccesses(), inference.getUndecidedReads(), center, true);
      members.intStream().limit(COVERED_MEMBER_COUNT).forEach(centers::clear);
      SearchResult result = SearchResult.UNDECIDED;
      for (int size = members.size(); size > 0 && result == SearchResult.UNDECIDED; size /= 4) {
        Part part = createPart(members.subList(0, size));
        result = part.decideModel(model);
        if (result == SearchResult.INVALID) {
          IntStream.of(part.sortAccesses()).map(history::getKey).forEach(keys::set);
        }
      }
    }
    return keys;
  }

  /** Returns the accesses of {@code members}, and then the others of the writers that they need. */
  private Part createPart(IntList members) {
    Part part = new Part(history, contributors, inference.getMixingRule());
    members.forEach((int member) -> addAccesses(member, part));
    IntStream.of(part.getTransactions().toIntArray())
        .filter(writer -> !members.contains(writer))
        .forEach(writer -> addAccesses(writer, part));
    return part;
  }

  private void addAccesses(int transaction, Part part) {
    for (int access = history.getAccessStart(transaction);
        access < history.getAccessEnd(transaction) && !part.isFull();
        access++) {
      int key = history.getKey(access);
      if (!contributors.isSharedKey(key)) {
        continue;
      }
      if (history.getKeyType(key) == KeyType.REGISTER) {
        part.addAccess(
            access, candidatesByKey.computeIfAbsent(key, this::indexWrites)::listClosure);
      } else if (contributors.isSmallKey(key)) {
        part.addAccess(access);
      }
    }
  }

  private CandidateWrites indexWrites(int key) {
    return new CandidateWrites(
        history,
        contributors.listPossibleWrites(key),
        model,
        inference.getMixingRule().hasMixedKey());
  }
}
