package isofarm.shrinker.cause;

import isofarm.history.step.Outcome;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The accesses of one key, and which writes each read reflects. */
final class KeyHistory {
  private final List<Access> reads = new ArrayList<>();
  private final List<Access> writes = new ArrayList<>();
  private final List<Access> deletes = new ArrayList<>();
  private final Map<String, List<Access>> writesByElement = new HashMap<>();
  private final Map<Integer, List<Access>> sourcesByStepIndex = new HashMap<>();

  void addAccess(Access access) {
    if (access.verb().isRead()) {
      reads.add(access);
      return;
    }
    writes.add(access);
    if (access.verb() == Verb.DELETE) {
      deletes.add(access);
    }
    for (String element : splitValue(access)) {
      writesByElement.computeIfAbsent(element, unusedElement -> new ArrayList<>()).add(access);
    }
  }

  List<Access> getReads() {
    return reads;
  }

  List<Access> getWrites() {
    return writes;
  }

  /**
   * Returns the writes that {@code read} returned, in the order of its value. Of several writes of
   * one element, this is the last that committed before the read, or else the first.
   */
  List<Access> listSources(Access read) {
    return sourcesByStepIndex.computeIfAbsent(
        read.stepIndex(),
        unusedIndex ->
            splitValue(read).stream()
                .flatMap(
                    element ->
                        writesByElement.getOrDefault(element, List.of()).stream()
                            .reduce((first, next) -> isVisible(next, read) ? next : first)
                            .stream())
                .toList());
  }

  /** Returns whether {@code write} is the reader's own or was committing when the read returned. */
  static boolean isVisible(Access write, Access read) {
    return write.sharesTransaction(read)
        ? write.stepIndex() < read.stepIndex()
        : write.transaction().outcome() != Outcome.ABORTED
            && write.commitIndex() <= read.replyIndex();
  }

  /** Returns whether {@code read} has an element that is repeated or that no write explains. */
  boolean isCorrupt(Access read) {
    List<String> elements = splitValue(read);
    return elements.stream().distinct().filter(writesByElement::containsKey).count()
        < elements.size();
  }

  /**
   * Returns the writes by which {@code read} is at least as new as {@code write}: that write
   * itself, or one that overwrote it. The result is empty if the read missed {@code write}.
   */
  Stream<Access> streamExplanations(Access read, Access write) {
    if (write.stepIndex() > read.replyIndex()) {
      return Stream.empty();
    }
    List<Access> sources = listSources(read);
    Stream<Access> observedDeletes =
        deletes.stream()
            .filter(delete -> delete.stepIndex() <= read.replyIndex())
            .filter(delete -> sources.stream().allMatch(source -> source.mayFollow(delete)));
    return Stream.concat(sources.stream(), observedDeletes)
        .filter(
            each ->
                each.stepIndex() == write.stepIndex()
                    || (each.verb() != Verb.APPEND && each.mayFollow(write)));
  }

  /** Returns whether {@code read} missed a later write by the transaction of {@code write}. */
  boolean isIntermediate(Access write, Access read) {
    return !write.sharesTransaction(read)
        && writes.stream()
            .anyMatch(
                later ->
                    later.sharesTransaction(write)
                        && later.mayFollow(write)
                        && missesWrite(read, later));
  }

  boolean missesWrite(Access read, Access write) {
    return streamExplanations(read, write).findAny().isEmpty();
  }

  /**
   * Returns the writes that {@code read} certainly observed: its sources, and each delete without
   * which it would have missed a write that committed before its transaction began.
   */
  List<Access> listObservedWrites(Access read) {
    List<Access> observed = new ArrayList<>(listSources(read));
    for (Access write : deletes.isEmpty() ? List.<Access>of() : writes) {
      if (write.isCommittedBefore(read.transaction().id())) {
        streamExplanations(read, write)
            .min(
                Comparator.comparing((Access each) -> !isVisible(each, read))
                    .thenComparing(each -> !each.sharesTransaction(read))
                    .thenComparing(Access::commitIndex))
            .filter(each -> each.verb() == Verb.DELETE)
            .ifPresent(observed::add);
      }
    }
    return observed;
  }

  private static List<String> splitValue(Access access) {
    String value = access.value();
    return value == null
        ? List.of()
        : List.of(value.split(String.valueOf(Request.ELEMENT_TERMINATOR), 0));
  }
}
