package isofarm.execution;

import isofarm.base.EnumNames;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.target.TargetInfo;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a build has the features and maintenance tasks that a schedule needs. */
public final class FeatureSupport {
  private FeatureSupport() {}

  /** Returns why {@code info} does not allow one of {@code steps}. */
  public static Optional<String> findProblem(TargetInfo info, List<Step> steps) {
    return steps.stream()
        .filter(Step::isRequest)
        .flatMap(step -> findProblem(info, step.request()).stream())
        .findFirst();
  }

  private static Optional<String> findProblem(TargetInfo info, Request request) {
    if (request.verb() == Verb.MAINTAIN
        && Stream.of(info.tasks(), info.forms().pathTasks(), info.forms().schemaTasks())
            .noneMatch(tasks -> tasks.contains(request.first()))) {
      return Optional.of(
          "a step needs the task '" + request.first() + "', but TASKS is " + info.tasks());
    }
    return Optional.ofNullable(findRequiredFeature(request))
        .filter(feature -> !info.features().contains(feature))
        .map(
            feature ->
                "a step needs the feature '"
                    + EnumNames.formatName(feature)
                    + "', which FEATURES does not list");
  }

  private static @Nullable Feature findRequiredFeature(Request request) {
    return switch (request.verb()) {
      case BEGIN -> TransactionMode.fromRequest(request).isReadOnly() ? Feature.READ_ONLY : null;
      case GETFORUPDATE -> Feature.LOCK;
      case DELETE -> Feature.DELETE;
      case SCAN -> Feature.SCAN;
      case APPEND -> Feature.APPEND;
      case YIELDS -> Feature.YIELD;
      default -> null;
    };
  }
}
