package isofarm.history.step;

import isofarm.config.ConsistencyModel;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of a BEGIN. {@link Request#second} holds those after the level, so that every copy
 * of a request keeps them.
 *
 * @param isReadOnly whether the transaction declares that it neither writes nor locks
 * @param ownModel the model of a transaction below its run's level, which is not sent; null if the
 *     checked model applies. It is explicit so that no cut of a history changes what is promised
 */
public record TransactionMode(
    String level, boolean isReadOnly, @Nullable ConsistencyModel ownModel) {
  /** The last word of a BEGIN that declares a read-only transaction. */
  public static final String READ_ONLY = "read-only";

  private static final char MODEL_SEPARATOR = '@';

  public static TransactionMode fromRequest(Request begin) {
    String options = begin.second();
    int index = options.indexOf(MODEL_SEPARATOR);
    return new TransactionMode(
        begin.first(),
        options.startsWith(READ_ONLY),
        index < 0 ? null : ConsistencyModel.valueOf(options.substring(index + 1)));
  }

  /** Returns the {@link #ownModel} of the transaction whose first step is {@code step}. */
  public static @Nullable ConsistencyModel findOwnModel(Step step) {
    return hasOptions(step) ? fromRequest(step.request()).ownModel : null;
  }

  /** Returns whether {@code step} begins a transaction of a run at the level repeatable read. */
  public static boolean requestsRepeatableRead(Step step) {
    return step.hasVerb(Verb.BEGIN)
        && step.request().first().equalsIgnoreCase("repeatable-read")
        && findOwnModel(step) == null;
  }

  /** Returns whether {@code step} begins a transaction that is read-only or at a weaker level. */
  public static boolean hasOptions(Step step) {
    return step.hasVerb(Verb.BEGIN) && !step.request().second().isEmpty();
  }

  /** Returns a BEGIN that permits writes, at the run's level if {@code steps} have that level. */
  public static Optional<Request> findDefaultBegin(List<Step> steps) {
    return steps.stream()
        .filter(step -> step.hasVerb(Verb.BEGIN))
        .min(Comparator.comparing(step -> findOwnModel(step) != null))
        .map(step -> fromRequest(step.request()).withReadOnly(false).toRequest());
  }

  public TransactionMode withReadOnly(boolean newIsReadOnly) {
    return new TransactionMode(level, newIsReadOnly, ownModel);
  }

  public Request toRequest() {
    String options = isReadOnly ? READ_ONLY : "";
    return new Request(
        Verb.BEGIN,
        level,
        ownModel == null ? options : options + MODEL_SEPARATOR + ownModel.name());
  }
}
