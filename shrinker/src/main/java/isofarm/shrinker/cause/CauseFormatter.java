package isofarm.shrinker.cause;

import static java.util.stream.Collectors.joining;

import isofarm.base.EnumNames;
import isofarm.history.finding.Cause;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.Need.Kind;
import isofarm.shrinker.cause.Need.Rank;
import isofarm.shrinker.cause.phenomenon.Access;
import isofarm.shrinker.cause.phenomenon.ConflictGraph;
import isofarm.shrinker.cause.phenomenon.Occurrence;
import isofarm.shrinker.cause.phenomenon.Phenomenon;
import isofarm.shrinker.cause.phenomenon.Phenomenon.Family;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Turns the result of an analysis into a key, a variant and text. */
final class CauseFormatter {
  private static final Comparator<Need> SIGNIFICANCE = Comparator.comparing(Need::kind);

  private CauseFormatter() {}

  /** {@code recorded} is the occurrence before the analysis. */
  static Cause formatCause(Phenomenon phenomenon, Explanation result, Occurrence recorded) {
    List<Need> needs = result.needs();
    String title =
        phenomenon == Phenomenon.CYCLE ? nameCycle(result.occurrence().core()) : phenomenon.title;
    return new Cause(
        formatKeyHead(phenomenon, title, needs) + joinNames(selectKeyNeeds(needs)),
        formatVariant(recorded)
            + joinNames(
                needs.stream().filter(need -> need.kind() == Kind.PARTICULAR_KEYS).toList()),
        formatTitle(title, needs),
        phenomenon.sentence + ". " + describeNeeds(needs));
  }

  /**
   * A missed conflict that shows without a cycle, as in a duplicate row, gets a case of its own.
   */
  static Cause addAnomalyName(Cause cause, Phenomenon phenomenon, Failure failure) {
    return phenomenon.family == Family.MISSED_CONFLICT && failure.proof().cycle().isEmpty()
        ? new Cause(
            cause.key(),
            cause.variant() + "+" + failure.anomaly(),
            cause.title(),
            cause.description())
        : cause;
  }

  /** Formats a failure that no phenomenon explains, such as a crash. */
  static Cause formatCause(Failure failure, List<Need> allNeeds) {
    // Without core accesses, every plain operation would count as a need.
    List<Need> needs = allNeeds.stream().filter(need -> need.kind().rank != Rank.CONTEXT).toList();
    // Without a phenomenon, the steps that break an invariant and those that meet it are not told
    // apart.
    List<Need> firstKind =
        selectKeyNeeds(needs).stream().map(Need::kind).sorted().limit(1).map(Need::new).toList();
    String sentence =
        failure instanceof TargetFailure targetFailure
            ? "In this case " + targetFailure.cause()
            : "The history violates the model";
    return new Cause(
        failure instanceof TargetFailure.ErrorReply error
            ? error.anomaly() + ":" + Integer.toHexString(error.cause().hashCode())
            : (failure.proof().cycle().isEmpty() ? failure.anomaly() : "cycle")
                + joinNames(firstKind),
        failure.anomaly() + joinNames(selectKeyNeeds(needs)),
        formatTitle(failure.anomaly().replace('-', ' '), needs),
        sentence + ". " + describeNeeds(needs));
  }

  /** All anomalies share one key, because their names do not separate bugs. */
  static Cause formatProvisionalCause(Failure failure) {
    return new Cause(
        failure instanceof TargetFailure ? formatCause(failure, List.of()).key() : "not-reproduced",
        failure.anomaly() + "+not-reproduced",
        failure.anomaly().replace('-', ' ') + "; trigger unknown",
        "Replays did not show this failure often enough to find what it needs.");
  }

  /** Returns the cause of every cycle on a build that does not protect reads at all. */
  static Cause formatUnprotectedReads(Occurrence recorded) {
    return new Cause(
        "unprotected-reads",
        formatVariant(recorded),
        "write skew; reads are not protected",
        "A write ignores concurrent reads of its key: plain write skews of two and of three"
            + " transactions commit.");
  }

  /** The fewer needs separate bugs, the more precisely the key names the phenomenon. */
  private static String formatKeyHead(Phenomenon phenomenon, String title, List<Need> needs) {
    if (needs.isEmpty()) {
      return title.replace(' ', '-');
    }
    Kind first = Collections.min(needs, SIGNIFICANCE).kind();
    if (first == Kind.PAUSE_POINT) {
      return "intermediate-state"; // Its effect depends on the statement that runs next.
    }
    Family family = phenomenon.family;
    return switch (first.rank) {
      case STATE ->
          family == Family.MISSED_CONFLICT || family == Family.CYCLE
              ? EnumNames.formatName(family)
              : "wrong-read";
      case EVENT -> EnumNames.formatName(family);
      case CONTEXT, DETAIL -> phenomenon.title.replace(' ', '-');
    };
  }

  /** A verb that the analysis replaced may have a bug of its own, so it gets a case of its own. */
  private static String formatVariant(Occurrence recorded) {
    return Stream.of(Verb.GETFORUPDATE, Verb.SCAN, Verb.DELETE)
        .filter(verb -> recorded.core().stream().anyMatch(access -> access.verb() == verb))
        .findFirst()
        .map(EnumNames::formatName)
        .orElse("plain");
  }

  private static List<Need> selectKeyNeeds(List<Need> needs) {
    if (needs.isEmpty()) {
      return needs;
    }
    Need first = Collections.min(needs, SIGNIFICANCE);
    return switch (first.kind().rank) {
      case STATE, CONTEXT -> List.of(first);
      case EVENT -> needs.stream().filter(need -> need.kind().rank == Rank.EVENT).toList();
      case DETAIL -> List.of();
    };
  }

  private static String joinNames(List<Need> needs) {
    return needs.stream()
        .sorted(SIGNIFICANCE)
        .map(need -> "+" + need.formatName())
        .distinct()
        .collect(joining());
  }

  private static String formatTitle(String title, List<Need> needs) {
    List<Need> keyNeeds = selectKeyNeeds(needs);
    return needs.isEmpty()
        ? title
        : title + "; needs " + joinPhrases(keyNeeds.isEmpty() ? needs : keyNeeds);
  }

  private static String describeNeeds(List<Need> needs) {
    return needs.isEmpty()
        ? "It needs only plain reads and writes."
        : "It needs " + joinPhrases(needs) + ".";
  }

  private static String joinPhrases(List<Need> needs) {
    List<String> phrases =
        needs.stream().sorted(SIGNIFICANCE).map(Need::phrase).distinct().toList();
    int lastIndex = phrases.size() - 1;
    return lastIndex == 0
        ? phrases.get(0)
        : String.join(", ", phrases.subList(0, lastIndex)) + " and " + phrases.get(lastIndex);
  }

  private static String nameCycle(List<Access> core) {
    long antiDependencyCount = ConflictGraph.countAntiDependencies(core);
    if (antiDependencyCount < 2) {
      return antiDependencyCount == 0 ? "circular information flow" : "read skew";
    } else if (core.size() == 4) {
      return "write skew";
    }
    return core.stream().anyMatch(Access::isReadOnly) ? "read-only anomaly" : "long write skew";
  }
}
