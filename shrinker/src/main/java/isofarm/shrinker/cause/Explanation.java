package isofarm.shrinker.cause;

import isofarm.shrinker.cause.Need.Kind;
import isofarm.shrinker.cause.edit.Minimizer;
import isofarm.shrinker.cause.phenomenon.Occurrence;
import java.util.List;
import java.util.Set;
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

  /**
   * Returns whether {@code damage}, found in a prefix of this occurrence, explains it. Damage
   * without needs is in the schedules of unrelated bugs too, and none explains a bug of scans.
   */
  boolean followsFrom(Explanation damage) {
    return damage.needs.stream().anyMatch(need -> need.kind().rank != Need.Rank.DETAIL)
        && needs.stream().noneMatch(need -> need.kind() == Kind.SCAN);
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
