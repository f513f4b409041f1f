package isofarm.shrinker.cause;

import isofarm.base.EnumNames;
import isofarm.history.finding.Cause;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Failure;
import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads the cause of a reduced {@link RaceBlock} off its steps. Its reduction has already run the
 * experiments, each of which takes hundreds of repetitions.
 */
final class RaceCause {
  /** What a statement does in a race. */
  private enum Role {
    TASK,
    BEGIN,
    ROLLBACK,
    COMMIT,
    WRITE,
    READ
  }

  private RaceCause() {}

  /** The key ignores the anomaly and which statement was suspended, since one race has several. */
  static Cause formatCause(RaceBlock block, Failure failure) {
    List<Request> racing =
        block.listRacingSteps().stream().filter(Step::isRequest).map(Step::request).toList();
    if (racing.isEmpty()) {
      // The check of 1-minimality has reached a bug that needs no race.
      return CauseFormatter.formatProvisionalCause(failure);
    }
    Request outer = racing.get(0);
    // Later inner statements mostly witness what the first one saw.
    Request inner =
        racing.stream()
            .skip(1)
            .min(
                Comparator.comparing((Request request) -> getRole(request) != Role.TASK)
                    .thenComparing(
                        request -> outer.verb().isOperation() && request.verb() == Verb.BEGIN))
            .orElse(outer);
    String key =
        Stream.of(outer, inner)
            .map(RaceCause::formatName)
            .sorted()
            .collect(
                Collectors.joining(
                    "+",
                    (failure instanceof Anomaly ? "" : failure.anomaly() + "+") + "race+",
                    ""));
    String need =
        formatPhrase(inner)
            + " that races with "
            + formatPhrase(outer)
            + (block.steps().stream().anyMatch(step -> step.action() instanceof Action.Clear)
                ? " on an empty store"
                : "");
    return new Cause(
        key,
        failure.anomaly(),
        failure.anomaly().replace('-', ' ') + "; needs " + need,
        "It needs " + need + ". In either order, the two statements do not fail.");
  }

  private static Role getRole(Request request) {
    return switch (request.verb()) {
      case MAINTAIN -> Role.TASK;
      case BEGIN -> Role.BEGIN;
      case ROLLBACK -> Role.ROLLBACK;
      case COMMIT -> Role.COMMIT;
      default -> request.verb().isWrite() ? Role.WRITE : Role.READ;
    };
  }

  private static String formatName(Request request) {
    return EnumNames.formatName(getRole(request))
        + (request.verb() == Verb.MAINTAIN ? ":" + request.first() : "");
  }

  private static String formatPhrase(Request request) {
    return switch (request.verb()) {
      case MAINTAIN -> "the task " + request.first();
      case BEGIN -> "a BEGIN";
      case SCAN -> "a scan";
      default -> "a " + EnumNames.formatName(getRole(request));
    };
  }
}
