package isofarm.shrinker.trial;

import isofarm.execution.replay.Replay;
import isofarm.history.proof.TargetFailure.ErrorReply;
import isofarm.shrinker.schedule.Recording;
import isofarm.target.ErrorTexts;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Counts the distinct numbers in errors such as "failed (1234)" over the replays of one job. */
public final class ErrorCodeCounter {
  /** A number with more values is an id or a size. */
  private static final int MAX_CODE_COUNT = 3;

  private final Map<String, Set<String>> textsByTemplate = new HashMap<>();

  public void addReplay(Replay replay) {
    for (String text : VaryingErrorText.listErrorTexts(replay)) {
      String template = ErrorTexts.maskFailureCodes(text);
      if (!template.equals(text)) {
        textsByTemplate.computeIfAbsent(template, unused -> new HashSet<>()).add(text);
      }
    }
  }

  /** Returns {@code recording} with {@code ?} for the number in its error, if that is no code. */
  public Optional<Recording> maskNumber(Recording recording) {
    if (!(recording.failure() instanceof ErrorReply error)) {
      return Optional.empty();
    }
    String template = ErrorTexts.maskFailureCodes(error.cause());
    return !template.equals(error.cause())
            && textsByTemplate.getOrDefault(template, Set.of()).size() > MAX_CODE_COUNT
        ? Optional.of(new Recording(recording.schedule(), new ErrorReply(template)))
        : Optional.empty();
  }
}
