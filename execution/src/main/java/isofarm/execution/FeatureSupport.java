package isofarm.execution;

import isofarm.base.EnumNames;
import isofarm.history.step.Request;
import isofarm.history.step.ScanOptions;
import isofarm.history.step.Step;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.target.TargetInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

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
    return listRequiredFeatures(request).stream()
        .filter(feature -> !info.features().contains(feature))
        .findFirst()
        .map(
            feature ->
                "a step needs the feature '"
                    + EnumNames.formatName(feature)
                    + "', which FEATURES does not list");
  }

  /** Returns whether {@code step} needs a feature or a task. */
  public static boolean isOptional(Step step) {
    return step.hasVerb(Verb.MAINTAIN)
        || (step.isRequest() && !listRequiredFeatures(step.request()).isEmpty());
  }

  static List<Feature> listRequiredFeatures(Request request) {
    return switch (request.verb()) {
      case BEGIN ->
          TransactionMode.fromRequest(request).isReadOnly()
              ? List.of(Feature.READ_ONLY)
              : List.of();
      case GETFORUPDATE -> List.of(Feature.LOCK);
      case DELETE -> List.of(Feature.DELETE);
      case SCAN -> listScanFeatures(request.getScanOptions());
      case APPEND -> List.of(Feature.APPEND);
      case YIELDS -> List.of(Feature.YIELD);
      case DELETERANGE -> List.of(Feature.DELETE_RANGE);
      case SAVEPOINT, ROLLBACKTO -> List.of(Feature.SAVEPOINT);
      case PUTIF -> List.of(Feature.CONDITIONAL_PUT);
      default -> List.of();
    };
  }

  private static List<Feature> listScanFeatures(ScanOptions options) {
    List<Feature> features = new ArrayList<>(List.of(Feature.SCAN));
    if (options.isReverse()) {
      features.add(Feature.REVERSE_SCAN);
    }
    if (options.hasLimit()) {
      features.add(Feature.SCAN_LIMIT);
    }
    return features;
  }
}
