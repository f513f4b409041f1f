package isofarm.shrinker.cause;

import isofarm.shrinker.cause.Need.Kind;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A minimal occurrence and its needs. */
record Explanation(Occurrence occurrence, List<Need> needs) {
  private static final Set<Kind> FAULTS_AND_RACES =
      Set.of(Kind.KILL, Kind.UNREACHABLE_NODE, Kind.RACE);

  /** Without experiments, only a fault, a race or a large volume counts as a need. */
  static Explanation forRareOccurrence(Occurrence occurrence) {
    Stream<Need> evident =
        NeedExtractor.listNeeds(occurrence).stream()
            .filter(need -> FAULTS_AND_RACES.contains(need.kind()) || Minimizer.isLong(occurrence));
    return new Explanation(
        occurrence, Stream.concat(evident, Stream.of(new Need(Kind.CHANCE))).toList());
  }

  /** Returns whether {@code other} still needs what distinguishes this one from other bugs. */
  boolean sharesTrigger(Explanation other) {
    return needs.stream()
        .map(Need::kind)
        .filter(kind -> kind.isTrigger() || kind == Kind.SCAN || kind == Kind.ABORT)
        .allMatch(kind -> other.needs.stream().anyMatch(need -> need.kind() == kind));
  }
}
