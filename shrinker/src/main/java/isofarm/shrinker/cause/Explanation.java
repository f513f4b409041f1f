package isofarm.shrinker.cause;

import isofarm.shrinker.cause.Need.Kind;
import isofarm.shrinker.cause.edit.Minimizer;
import isofarm.shrinker.cause.phenomenon.Occurrence;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A minimal occurrence and its needs. */
record Explanation(Occurrence occurrence, List<Need> needs) {
  private static final Set<Kind> TIMING_DEPENDENT_KINDS =
      Set.of(Kind.KILL, Kind.UNREACHABLE_NODE, Kind.RACE, Kind.DEADLOCK);

  /** Without experiments, only a fault, a race, a deadlock or a large volume counts as a need. */
  static Explanation forRareOccurrence(Occurrence occurrence) {
    Stream<Need> evident =
        NeedExtractor.listNeeds(occurrence).stream()
            .filter(
                need ->
                    TIMING_DEPENDENT_KINDS.contains(need.kind()) || Minimizer.isLong(occurrence));
    return new Explanation(
        occurrence, Stream.concat(evident, Stream.of(new Need(Kind.CHANCE))).toList());
  }

  /** A bug of one kind of read, or of a particular state, is no consequence of damaged data. */
  boolean mayFollowDamage() {
    Set<Kind> kinds = collectKinds();
    return !kinds.isEmpty()
        && kinds.stream()
            .noneMatch(
                kind ->
                    kind.rank == Need.Rank.STATE || kind == Kind.SCAN || kind == Kind.LOCKING_READ);
  }

  /** Returns whether {@code damage} has needs, all among these, and every trigger of these. */
  boolean followsFrom(Explanation damage) {
    Set<Kind> kinds = collectKinds();
    Set<Kind> damageKinds = damage.collectKinds();
    return !damageKinds.isEmpty()
        && kinds.containsAll(damageKinds)
        && kinds.stream().filter(Kind::isTrigger).allMatch(damageKinds::contains);
  }

  private Set<Kind> collectKinds() {
    // The kind of a context need depends on which accesses are the core.
    return needs.stream()
        .map(Need::kind)
        .filter(kind -> kind.rank != Need.Rank.DETAIL)
        .map(kind -> kind.rank == Need.Rank.CONTEXT ? Kind.THIRD_TRANSACTION : kind)
        .collect(Collectors.toSet());
  }

  /** Returns whether {@code other} still needs what distinguishes this one from other bugs. */
  boolean sharesTrigger(Explanation other) {
    boolean hasState = needs.stream().anyMatch(need -> need.kind().rank == Need.Rank.STATE);
    return needs.stream()
        .map(Need::kind)
        .filter(
            kind -> kind.isTrigger() || (!hasState && (kind == Kind.SCAN || kind == Kind.ABORT)))
        .allMatch(kind -> other.needs.stream().anyMatch(need -> need.kind() == kind));
  }
}
