package isofarm.shrinker.phenomenon;

import isofarm.history.step.Outcome;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The accesses of one key, and which writes each read reflects. An ambiguous value proves nothing.
 */
final class KeyHistory {
  private final List<Access> reads = new ArrayList<>();
  private final List<Access> writes = new ArrayList<>();

  /** The writes that leave no element: deletes, and PUTs of an empty value. */
  private final List<Access> erasures = new ArrayList<>();

  private final Map<String, List<Access>> writesByElement = new HashMap<>();
  private final Map<Integer, List<List<Access>>> sourcesByStepIndex = new HashMap<>();

  void addAccess(Access access) {
    if (access.verb().isRead()) {
      reads.add(access);
      return;
    }
    writes.add(access);
    List<String> elements = splitValue(access);
    if (elements.isEmpty()) {
      erasures.add(access);
    }
    for (String element : elements) {
      writesByElement.computeIfAbsent(element, unusedElement -> new ArrayList<>()).add(access);
    }
  }

  List<Access> getReads() {
    return reads;
  }

  List<Access> getWrites() {
    return writes;
  }

  /** Returns the writes that {@code read} certainly returned, in the order of its value. */
  List<Access> listSources(Access read) {
    return listPossibleSources(read).stream()
        .filter(each -> each.size() == 1)
        .map(each -> each.get(0))
        .toList();
  }

  /** Returns whether {@code write} is the reader's own or was committing when the read returned. */
  static boolean isVisible(Access write, Access read) {
    return write.sharesTransaction(read)
        ? write.stepIndex() < read.stepIndex()
        : write.transaction().outcome() != Outcome.ABORTED
            && write.commitIndex() <= read.replyIndex();
  }

  /** Returns whether {@code read} has an element more often than it was written. */
  boolean isCorrupt(Access read) {
    Map<Integer, Integer> counts = new HashMap<>();
    return listPossibleSources(read).stream()
        .anyMatch(
            sources ->
                sources.isEmpty()
                    || counts.merge(sources.get(0).stepIndex(), 1, Integer::sum)
                        > sources.size() * splitValue(sources.get(0)).size());
  }

  /**
   * Returns the writes by which {@code read} may be at least as new as {@code write}: that write
   * itself, or one that overwrote it. The result is empty if the read missed {@code write}.
   */
  Stream<Access> streamExplanations(Access read, Access write) {
    if (write.stepIndex() > read.replyIndex()) {
      return Stream.empty();
    }
    Stream<Access> observedErasures =
        erasures.stream().filter(erasure -> mayObserveErasure(read, erasure));
    return Stream.concat(listPossibleSources(read).stream().flatMap(List::stream), observedErasures)
        .filter(each -> each.stepIndex() <= read.replyIndex())
        .filter(
            each ->
                each.stepIndex() == write.stepIndex()
                    || (each.verb() != Verb.APPEND && each.mayFollow(write)));
  }

  boolean missesWrite(Access read, Access write) {
    return streamExplanations(read, write).findAny().isEmpty();
  }

  /**
   * Returns whether {@code read} missed a later write by the transaction of {@code write}. If that
   * had committed before the reader began, the later write is lost or stale instead.
   */
  boolean isIntermediate(Access write, Access read) {
    return !write.sharesTransaction(read)
        && !write.isCommittedBefore(read.transaction().id())
        && writes.stream()
            .anyMatch(
                later ->
                    later.sharesTransaction(write)
                        && later.mayFollow(write)
                        && missesWrite(read, later));
  }

  /**
   * Returns the writes that {@code read} certainly observed: its sources, and each erasure without
   * which it would have missed a write that committed before its transaction began.
   */
  List<Access> listObservedWrites(Access read) {
    List<Access> observed = new ArrayList<>(listSources(read));
    Comparator<Access> plausibility =
        Comparator.comparing((Access each) -> !isVisible(each, read))
            .thenComparing(each -> !each.sharesTransaction(read))
            .thenComparing(Access::commitIndex);
    for (Access write : erasures.isEmpty() ? List.<Access>of() : writes) {
      if (write.value() != null && write.isCommittedBefore(read.transaction().id())) {
        streamExplanations(read, write)
            .min(plausibility)
            .filter(each -> splitValue(each).isEmpty())
            .ifPresent(observed::add);
      }
    }
    List<Access> emptyPuts = erasures.stream().filter(each -> each.value() != null).toList();
    if ("".equals(read.value()) && emptyPuts.size() == 1) {
      observed.addAll(emptyPuts);
    }
    return observed;
  }

  private boolean mayObserveErasure(Access read, Access erasure) {
    return listPossibleSources(read).isEmpty()
        ? (read.value() == null) == (erasure.value() == null)
        : listSources(read).stream().allMatch(source -> source.mayFollow(erasure));
  }

  /** Returns, for each element that {@code read} returned, the writes of that element. */
  private List<List<Access>> listPossibleSources(Access read) {
    return sourcesByStepIndex.computeIfAbsent(
        read.stepIndex(),
        unusedIndex ->
            splitValue(read).stream()
                .flatMap(this::splitConcatenation)
                .map(element -> writesByElement.getOrDefault(element, List.of()))
                .toList());
  }

  /** An APPEND to a value without a terminator joins two elements. */
  private Stream<String> splitConcatenation(String element) {
    if (writesByElement.containsKey(element)) {
      return Stream.of(element);
    }
    return writesByElement.keySet().stream()
        .filter(
            first ->
                element.startsWith(first)
                    && writesByElement.containsKey(element.substring(first.length())))
        .max(Comparator.naturalOrder())
        .map(first -> Stream.of(first, element.substring(first.length())))
        .orElseGet(() -> Stream.of(element));
  }

  private static List<String> splitValue(Access access) {
    String value = access.value();
    return value == null || value.isEmpty()
        ? List.of()
        : List.of(value.split(String.valueOf(Request.ELEMENT_TERMINATOR), 0));
  }
}
