package isofarm.shrinker.cause;

import static java.util.stream.Collectors.joining;

import isofarm.base.EnumNames;
import isofarm.history.finding.Cause;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import isofarm.shrinker.cause.Need.Kind;
import isofarm.shrinker.cause.Need.Rank;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Turns the result of an analysis into a key, a variant and text. */
final class CauseFormatter {
  private static final Comparator<Need> SIGNIFICANCE = Comparator.comparing(Need::kind);

  private CauseFormatter() {}

  static Cause formatCause(Phenomenon phenomenon, Analysis.Result result) {
    List<Need> needs = result.needs();
    String title =
        phenomenon == Phenomenon.CYCLE ? nameCycle(result.occurrence().core()) : phenomenon.title;
    return new Cause(
        formatKeyHead(phenomenon, title, needs) + joinNames(selectKeyNeeds(needs)),
        EnumNames.formatName(phenomenon) + joinNames(selectVariantNeeds(needs)),
        formatTitle(title, needs),
        phenomenon.sentence + ". " + describeNeeds(needs));
  }

  /** Formats a failure that no phenomenon explains, such as a crash. */
  static Cause formatCause(Failure failure, List<Need> allNeeds) {
    // Without core accesses, every plain operation would count as a need.
    List<Need> needs = allNeeds.stream().filter(need -> need.kind().rank != Rank.CONTEXT).toList();
    String title = failure.anomaly().replace('-', ' ');
    String key = failure.anomaly();
    String sentence = "The history violates the model";
    if (failure instanceof TargetFailure targetFailure) {
      key += ":" + Integer.toHexString(targetFailure.cause().hashCode());
      title += ": " + targetFailure.cause();
      sentence = "The target fails: " + targetFailure.cause();
    }
    return new Cause(
        failure instanceof TargetFailure.ErrorReply ? key : key + joinNames(selectKeyNeeds(needs)),
        failure.anomaly() + joinNames(selectVariantNeeds(needs)),
        formatTitle(title, needs),
        sentence + ". " + describeNeeds(needs));
  }

  static Cause formatProvisionalCause(Failure failure, String title) {
    return new Cause(
        failure instanceof TargetFailure
            ? formatCause(failure, List.of()).key()
            : title.replace(' ', '-') + "+not-reproduced",
        "not-reproduced",
        title + "; not reproduced",
        "Replays did not show this failure often enough to find what it needs.");
  }

  /** Returns the cause of every cycle on a build that does not protect reads at all. */
  static Cause formatUnprotectedReads() {
    return new Cause(
        "unprotected-reads",
        EnumNames.formatName(Phenomenon.CYCLE),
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
    if (first.rank == Rank.STATE
        && (phenomenon.family == Phenomenon.Family.DIRTY_READ
            || phenomenon.family == Phenomenon.Family.OWN_WRITE)) {
      return EnumNames.formatName(Phenomenon.Family.WRONG_VERSION);
    }
    return first.rank == Rank.STATE || first.rank == Rank.EVENT
        ? EnumNames.formatName(phenomenon.family)
        : phenomenon.title.replace(' ', '-');
  }

  private static List<Need> selectKeyNeeds(List<Need> needs) {
    List<Need> first =
        needs.stream().min(SIGNIFICANCE).filter(need -> need.kind().rank != Rank.DETAIL).stream()
            .toList();
    return first.stream().anyMatch(CauseFormatter::isEvent) ? selectVariantNeeds(needs) : first;
  }

  private static List<Need> selectVariantNeeds(List<Need> needs) {
    return needs.stream().filter(CauseFormatter::isEvent).toList();
  }

  private static boolean isEvent(Need need) {
    return need.kind().rank == Rank.EVENT;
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
