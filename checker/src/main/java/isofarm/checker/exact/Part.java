package isofarm.checker.exact;

import isofarm.checker.graph.ModelRules;
import isofarm.checker.inference.MixingRule;
import isofarm.config.ConsistencyModel;
import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Some accesses of transactions, with all the writes that they need. */
final class Part {
  /** Reads and keys are bits of a long, and members are bits of an int. */
  private static final int MAXIMUM_CLOSURES = Long.SIZE;

  static final int MAXIMUM_TRANSACTIONS = 2 * Neighborhood.MAXIMUM_SIZE;

  private final History history;
  private final Contributors contributors;
  private final MixingRule mixingRule;

  private int closureCount;

  private final IntSet accesses = new IntOpenHashSet();
  private IntSet transactions = new IntArraySet();

  Part(History history, Contributors contributors, MixingRule mixingRule) {
    this.history = history;
    this.contributors = contributors;
    this.mixingRule = mixingRule;
  }

  /** Adds {@code access} with its closure, unless that is unknown or exceeds the size limits. */
  void addAccess(int access) {
    addAccess(access, contributors::listClosure);
  }

  void addAccess(int access, IntFunction<@Nullable IntList> listClosure) {
    IntList closure = accesses.contains(access) || isFull() ? null : listClosure.apply(access);
    if (closure != null && !followsOwnOverwrite(access, closure)) {
      addClosure(closure);
    }
  }

  boolean isFull() {
    return closureCount == MAXIMUM_CLOSURES;
  }

  /** Adds the writes that may have inserted the row that a delete of this part counted. */
  void addDeletedRows() {
    for (int access : sortAccesses()) {
      if (contributors.requiresRow(access)) {
        contributors.listPossibleWrites(history.getKey(access)).forEach(this::addAccess);
      }
    }
  }

  /** The inference already compares such a read with its transaction's writes. */
  private boolean followsOwnOverwrite(int access, IntList closure) {
    for (int write : closure) {
      if (write < access
          && history.getTransaction(write) == history.getTransaction(access)
          && history.getVerb(write) != Verb.APPEND) {
        return history.getVerb(access).isRead();
      }
    }
    return false;
  }

  private void addClosure(IntList closure) {
    IntSet union = new IntArraySet(transactions);
    closure.forEach(access -> union.add(history.getTransaction(access)));
    if (union.size() <= MAXIMUM_TRANSACTIONS) {
      transactions = union;
      closureCount++;
      accesses.addAll(closure);
    }
  }

  /**
   * Returns this part without the accesses that {@code isRemoved} selects and no other access
   * needs.
   */
  Part removeAccesses(IntPredicate isRemoved) {
    Part smaller = new Part(history, contributors, mixingRule);
    Arrays.stream(sortAccesses()).filter(isRemoved.negate()).forEach(smaller::addAccess);
    return smaller;
  }

  /** Returns whether {@code access} is in this part, or is one that no search needs. */
  boolean coversAccess(int access) {
    return accesses.contains(access)
        || history.getOutcome(history.getTransaction(access)) == Outcome.ABORTED
        || followsOwnOverwrite(access, contributors.listPossibleWrites(history.getKey(access)));
  }

  IntSet getTransactions() {
    return transactions;
  }

  /** Returns the accesses by transaction, and then in operation order. */
  int[] sortAccesses() {
    int[] sorted = accesses.toIntArray();
    Arrays.sort(sorted);
    return sorted;
  }

  /** Decides this part, also under the atomic models, for which {@link ExactCheck} has no proof. */
  SearchResult decideModel(ConsistencyModel model) {
    // Snapshot isolation implies the atomic models, and its search has far fewer states.
    if (model.promisesOnlyAtomicVisibility()
        && !mixingRule.hasMixedKey()
        && searchOrders(ConsistencyModel.SNAPSHOT_ISOLATION, true) == SearchResult.VALID) {
      return SearchResult.VALID;
    }
    SearchResult result =
        searchOrders(model, true) == SearchResult.VALID
            ? SearchResult.VALID
            : searchOrders(model, false);
    return result == SearchResult.VALID && model.promisesOnlyAtomicVisibility()
        ? new AtomicOrderSearch(history, model, loadMembers(model, false), countKeys())
            .searchOrders()
        : result;
  }

  private SearchResult searchOrders(ConsistencyModel model, boolean addsRealTimeOrder) {
    return createSearch(model, addsRealTimeOrder).searchOrders(OrderSearch.STATE_LIMIT);
  }

  OrderSearch createSearch(ConsistencyModel model, boolean addsRealTimeOrder) {
    return new OrderSearch(loadMembers(model, addsRealTimeOrder), countKeys());
  }

  private int countKeys() {
    return (int) accesses.intStream().map(history::getKey).distinct().count();
  }

  private List<Member> loadMembers(ConsistencyModel model, boolean addsRealTimeOrder) {
    int[] sorted = sortAccesses();
    IntList keys = new IntArrayList();
    boolean isMixed = false;
    for (int access : sorted) {
      if (!keys.contains(history.getKey(access))) {
        keys.add(history.getKey(access));
        isMixed |= mixingRule.isMixedKey(history.getKey(access));
      }
    }
    List<Member> members = createMembers(model, isMixed, addsRealTimeOrder);
    IntList order = IntArrayList.toList(members.stream().mapToInt(member -> member.transaction));
    int readCount = 0;
    for (int access : sorted) {
      Member member = members.get(order.indexOf(history.getTransaction(access)));
      int key = keys.indexOf(history.getKey(access));
      Verb verb = history.getVerb(access);
      if (member.model == ConsistencyModel.REPEATABLE_READ
          && !contributors.isForProof()
          && contributors.excludesPhantom(access)) {
        member.visibleKeys |= 1L << key;
      }
      if (verb.isWrite()) {
        member.writes.add(new Member.Write(key, verb == Verb.APPEND, contributors.getText(access)));
      } else {
        member.reads.add(createRead(access, member, key, 1L << readCount++, sorted, order));
      }
    }
    for (int access : sorted) {
      if (readCount < Long.SIZE
          && contributors.requiresRow(access)
          && accesses.containsAll(contributors.listPossibleWrites(history.getKey(access)))) {
        Member member = members.get(order.indexOf(history.getTransaction(access)));
        member.reads.add(
            new Member.Read(
                access,
                keys.indexOf(history.getKey(access)),
                null,
                null,
                true,
                member.model == ConsistencyModel.READ_COMMITTED,
                -1,
                1L << readCount++));
      }
    }
    return members;
  }

  /** Returns the members in the order of their commits, which is most often an execution. */
  private List<Member> createMembers(
      ConsistencyModel model, boolean isMixed, boolean addsRealTimeOrder) {
    ConsistencyModel base =
        isMixed
            ? ConsistencyModel.READ_COMMITTED
            : model.findCommonModel(ConsistencyModel.REPEATABLE_READ);
    if (model.implies(ConsistencyModel.SERIALIZABLE) && !isMixed) {
      base = ConsistencyModel.SERIALIZABLE;
    } else if (model.implies(ConsistencyModel.SNAPSHOT_ISOLATION)) {
      base = ConsistencyModel.SNAPSHOT_ISOLATION;
    }
    List<Member> members = new ArrayList<>();
    for (int transaction : transactions) {
      ConsistencyModel own = history.getOwnModel(transaction);
      members.add(
          new Member(
              transaction,
              own == null ? base : base.findCommonModel(own),
              !history.isCommitted(transaction)));
    }
    members.sort(Comparator.comparingInt(member -> history.getEndPosition(member.transaction)));
    ModelRules rules = ModelRules.forModel(model);
    for (Member member : members) {
      for (int index = 0; index < members.size(); index++) {
        int other = members.get(index).transaction;
        if ((rules.includesProcessOrder() && history.precedesInSession(other, member.transaction))
            || ((addsRealTimeOrder || rules.includesRealTimeOrder())
                && history.precedesInRealTime(other, member.transaction))
            || (member.isOptional && precedesUnknown(other, member.transaction, rules))) {
          member.predecessors |= 1 << index;
        }
      }
    }
    return members;
  }

  /** A transaction with an unknown outcome may commit late, but not before it began. */
  private boolean precedesUnknown(int first, int unknown, ModelRules rules) {
    return history.isOrdered(first)
        && history.getOwnModel(unknown) == null
        && history.getEndPosition(first) < history.getStartPosition(unknown)
        && (rules.includesRealTimeOrder()
            || (rules.includesProcessOrder()
                && history.getSession(first) != History.NONE
                && history.getSession(first) == history.getSession(unknown)));
  }

  private Member.Read createRead(
      int read, Member reader, int key, long bit, int[] sorted, IntList order) {
    String ownSuffix = null;
    int writers = 0;
    for (int write : sorted) {
      if (history.getKey(write) != history.getKey(read) || !history.getVerb(write).isWrite()) {
        continue;
      }
      if (history.getTransaction(write) != reader.transaction) {
        writers |=
            contributors.mayContribute(write, read)
                ? 1 << order.indexOf(history.getTransaction(write))
                : 0;
      } else if (write < read) {
        ownSuffix = Member.appendText(ownSuffix, contributors.getText(write));
      }
    }
    String result = contributors.getText(read);
    // Repeatable read locks no absent row.
    boolean mayBeStale =
        reader.model == ConsistencyModel.READ_COMMITTED
            || (reader.model == ConsistencyModel.REPEATABLE_READ
                && result == null
                && (contributors.isForProof()
                    || ModelRules.forModel(reader.model).isPredicateRead(history, read)));
    return new Member.Read(read, key, result, ownSuffix, false, mayBeStale, writers, bit);
  }
}
