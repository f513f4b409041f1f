package isofarm.search.workload;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import isofarm.target.StatementForms;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Chooses the statement forms of one round. It draws nothing for a target with a single form. */
final class FormChooser {
  /** The extra share of a verb's first variant, which applications use most. */
  private static final int FIRST_VARIANT_PERCENT = 30;

  /** A bug may need one access path for the read and the primary key for the conflicting write. */
  private static final int DEFAULT_PATH_PERCENT = 25;

  private final StatementForms forms;
  private final List<Integer> paths;
  private final Settings settings;
  private final SeededRandom random;
  private final Map<Verb, Integer> sharedForms = new EnumMap<>(Verb.class);

  FormChooser(Workload workload, Settings settings) {
    this.settings = settings;
    forms = workload.getTarget().forms();
    random = workload.getRandom();
    // A sequential scan for each of a build-up's rows would take quadratic time.
    paths =
        settings.isEnabled(Parameter.ACCESS_PATHS) && !settings.isEnabled(Parameter.BUILD_UP)
            ? workload.getAccessPaths()
            : List.of();
  }

  Statement applyForm(Statement statement) {
    if (forms.variantCounts().isEmpty()) {
      return statement;
    }
    Request request = statement.request();
    int form =
        settings.isEnabled(Parameter.MIXED_FORMS)
            ? drawForm(request.verb())
            : sharedForms.computeIfAbsent(request.verb(), this::drawForm);
    return new Statement(
        request.withForm(form), statement.key(), statement.rank(), statement.sleepSteps());
  }

  private int drawForm(Verb verb) {
    boolean usesPath =
        verb.isOperation() && !paths.isEmpty() && !random.drawChance(DEFAULT_PATH_PERCENT);
    boolean usesVariant =
        settings.isEnabled(Parameter.VARIANTS) && !random.drawChance(FIRST_VARIANT_PERCENT);
    return StatementForms.encodeForm(
        usesPath ? random.drawElement(paths) : 0,
        usesVariant ? random.drawIndex(forms.countVariants(verb)) : 0);
  }
}
