package isofarm.shrinker.feature;

import isofarm.base.EnumNames;
import isofarm.history.step.Request;
import isofarm.history.step.Transaction;
import isofarm.shrinker.phenomenon.Occurrence;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Builds the schedule of a control replay, which keeps only what a known cause needs. */
public final class PlainForm {
  private PlainForm() {}

  /**
   * Removes from {@code occurrence}, all at once, each condition that is not in {@code
   * allowedNames}.
   */
  public static Schedule removeOtherConditions(
      Occurrence occurrence, Request begin, Set<String> allowedNames) {
    // Which statements must race is known only after a reduction.
    boolean allowsRace =
        allowedNames.stream()
            .anyMatch(name -> name.startsWith(EnumNames.formatName(WorkloadFeature.RACE)));
    Predicate<TriggerCondition> isAllowed =
        each ->
            each.feature() == WorkloadFeature.RACE
                ? allowsRace
                : allowedNames.contains(each.formatName());
    List<Site> sites = Site.listSites(occurrence, begin);
    ScheduleEditor editor = occurrence.trace().createEditor();
    // A crash cites no operation, so any of them can be the one that fails.
    if (!occurrence.core().isEmpty()) {
      for (Transaction transaction : occurrence.trace().listTransactions()) {
        removeFurtherOperations(editor, transaction, sites, isAllowed);
      }
    }
    // The significant features move steps, and so follow those that replace steps in place.
    WorkloadFeature[] features = WorkloadFeature.values();
    for (int rank = features.length - 1; rank >= 0; rank--) {
      for (int index = sites.size() - 1; index >= 0; index--) {
        if (!editor.isRemoved(index)
            && features[rank]
                .detectCondition(sites.get(index))
                .filter(isAllowed.negate())
                .isPresent()) {
          features[rank].listRemovals(sites.get(index)).stream()
              .findFirst()
              .ifPresent(edit -> edit.applyEdit(editor));
        }
      }
    }
    return editor.buildSchedule();
  }

  private static void removeFurtherOperations(
      ScheduleEditor editor,
      Transaction transaction,
      List<Site> sites,
      Predicate<TriggerCondition> isAllowed) {
    boolean isCore = sites.get(0).occurrence().isCoreTransaction(transaction);
    boolean isKept = isCore;
    for (int index : transaction.stepIndexes()) {
      Site site = sites.get(index);
      List<WorkloadFeature> features = FurtherOperations.listFeatures(site);
      if (features.stream().map(TriggerCondition::new).anyMatch(isAllowed)) {
        isKept = true;
      } else if (!features.isEmpty()) {
        editor.removeSteps(site.getTrace().listStatementSteps(index));
        if (isCore && site.isFirstOperation()) {
          editor.insertAfter(
              index, ScheduleEditor.createStep(transaction.session(), site.createPrivateRead()));
        }
      }
    }
    if (!isKept) {
      editor.removeSteps(transaction.stepIndexes());
    }
  }
}
