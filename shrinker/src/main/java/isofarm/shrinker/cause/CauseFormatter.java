package isofarm.shrinker.cause;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.partitioningBy;

import isofarm.base.EnumNames;
import isofarm.history.finding.Cause;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.DeviationFinder.Deviation;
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
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Turns the result of an analysis into a key, a variant and text. */
final class CauseFormatter {
  private static final Comparator<Need> SIGNIFICANCE = Comparator.comparing(Need::kind);

  private static final String CYCLE_KEY = "cycle";

  /** One defect often fails several kinds of statement. */
  private static final Pattern VERB_NAME =
      Pattern.compile(
          Stream.of(Verb.values()).map(Verb::name).collect(joining("|", "\\b(", ")\\b")));

  private CauseFormatter() {}

  static Cause formatCause(Phenomenon phenomenon, Explanation result, String variant) {
    List<Need> needs = result.needs();
    String title =
        phenomenon == Phenomenon.CYCLE ? nameCycle(result.occurrence().core()) : phenomenon.title;
    Map<Boolean, List<Need>> needsByIsVariant =
        needs.stream()
            .collect(partitioningBy(need -> isVariant(need, phenomenon, result.occurrence())));
    return new Cause(
        formatKeyHead(phenomenon, needs)
            + joinNames(selectKeyNeeds(needsByIsVariant.getOrDefault(false, List.of()))),
        variant + joinNames(needsByIsVariant.getOrDefault(true, List.of())),
        formatTitle(title, needs),
        phenomenon.sentence + ". " + describeNeeds(needs));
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
            ? error.anomaly()
                + ":"
                + Integer.toHexString(VERB_NAME.matcher(error.cause()).replaceAll("").hashCode())
            : (failure.proof().cycle().isEmpty() && !failure.anomaly().equals("no-valid-order")
                    ? failure.anomaly()
                    : CYCLE_KEY)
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
  static Cause formatUnprotectedReads(String variant) {
    return new Cause(
        CYCLE_KEY,
        variant,
        "write skew; reads are not protected",
        "A write ignores concurrent reads of its key: plain write skews of two and of three"
            + " transactions commit.");
  }

  /**
   * A long cycle's own transactions can supply the context that a short one needs. And many earlier
   * rows can serve only to put a cycle's keys on different pages, whose locks would cause an abort.
   */
  private static boolean isVariant(Need need, Phenomenon phenomenon, Occurrence minimal) {
    boolean isHistory =
        need.kind() == Kind.MANY_OPERATIONS
            && minimal.core().stream()
                .allMatch(access -> 2 * access.transaction().id() > minimal.trace().countSteps());
    return need.kind() == Kind.PARTICULAR_KEYS
        || (phenomenon == Phenomenon.CYCLE && (need.kind().rank == Rank.CONTEXT || isHistory));
  }

  /** The fewer needs separate bugs, the more precisely the key names the phenomenon. */
  private static String formatKeyHead(Phenomenon phenomenon, List<Need> needs) {
    if (needs.isEmpty()) {
      return phenomenon.title.replace(' ', '-');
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

  /**
   * Returns what the analysis of {@code first} may replace. That may have a bug of its own, so it
   * gets a case of its own.
   */
  static String formatVariant(Failure failure, Deviation first) {
    List<Access> core = first.occurrence().core();
    Family family = first.phenomenon().family;
    if (failure instanceof TargetFailure
        || (family == Family.MISSED_CONFLICT && failure.proof().cycle().isEmpty())) {
      return failure.anomaly();
    } else if (family == Family.CYCLE && core.size() > 4) {
      return nameCycle(core).replace(' ', '-');
    }
    return Stream.of(Verb.GETFORUPDATE, Verb.SCAN, Verb.DELETE)
        .filter(verb -> core.stream().anyMatch(access -> access.verb() == verb))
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
