package isofarm.shrinker.feature;

import isofarm.history.step.Effects;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.ScanOptions;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Edits that replace scan options, range deletes, savepoints and conditional puts by the plain
 * operations that they amount to. Each method returns alternatives for one site.
 */
final class CompositeEdits {
  private CompositeEdits() {}

  /** Scans the whole range, or only up to the row at which the limit ended the scan. */
  static List<Edit> removeScanLimit(Site site) {
    Request scan = site.getStep().request();
    boolean isReverse = scan.getScanOptions().isReverse();
    ScanOptions options = new ScanOptions(isReverse, 0);
    List<Edit> edits =
        new ArrayList<>(List.of(mapOptions(site, old -> new ScanOptions(old.isReverse(), 0))));
    String lastKey = Effects.findLimitKey(scan, site.getStep().reply());
    if (lastKey != null) {
      Request narrowed =
          new Request(
              Verb.SCAN,
              isReverse ? lastKey : scan.first(),
              isReverse ? scan.second() : lastKey + "!",
              scan.form());
      edits.add(replaceByRequests(site, List.of(narrowed.withScanOptions(options))));
    }
    return edits;
  }

  /** Scans forwards. With a limit, that returns the same rows only if the key order is reversed. */
  static List<Edit> removeReversal(Site site) {
    Edit forwardScan = mapOptions(site, old -> new ScanOptions(false, old.limit()));
    return site.getStep().request().getScanOptions().hasLimit()
        ? List.of(forwardScan, reverseKeyOrder(site))
        : List.of(forwardScan);
  }

  private static Edit reverseKeyOrder(Site site) {
    List<Step> steps = site.getTrace().getSteps();
    List<String> keys =
        steps.stream()
            .filter(Step::isOperation)
            .flatMap(step -> step.request().listKeys().stream())
            .distinct()
            .sorted()
            .toList();
    return editor -> {
      for (int index = 0; index < steps.size(); index++) {
        if (steps.get(index).isOperation()) {
          editor.setRequest(index, reverseKeys(steps.get(index).request(), keys));
        }
      }
    };
  }

  /** Replaces each key by the one with the same index from the end of {@code sortedKeys}. */
  private static Request reverseKeys(Request request, List<String> sortedKeys) {
    int keyCount = sortedKeys.size();
    if (!request.verb().hasRange()) {
      return request.mapKeys(key -> sortedKeys.get(keyCount - 1 - sortedKeys.indexOf(key)));
    }
    // The end of a range is exclusive, so each bound becomes the successor of its counterpart.
    UnaryOperator<String> mapBound =
        key ->
            key.equals(sortedKeys.get(0))
                ? sortedKeys.get(keyCount - 1) + "!"
                : sortedKeys.get(keyCount - sortedKeys.indexOf(key));
    ScanOptions options = request.getScanOptions();
    return new Request(
            request.verb(),
            mapBound.apply(request.second()),
            mapBound.apply(request.first()),
            request.form())
        .withScanOptions(
            new ScanOptions(options.hasLimit() && !options.isReverse(), options.limit()));
  }

  private static Edit mapOptions(Site site, UnaryOperator<ScanOptions> mapping) {
    return editor ->
        editor.mapRequest(
            site.index(),
            old ->
                old.verb() == Verb.SCAN
                    ? old.withScanOptions(mapping.apply(old.getScanOptions()))
                    : old);
  }

  /** Deletes each accessed key of the range, or one. */
  static List<Edit> replaceRangeDelete(Site site) {
    List<Request> deletes =
        site.getTrace().getSteps().stream()
            .filter(step -> step.isOperation() && step.request().verb().hasOneKey())
            .map(step -> step.request().first())
            .filter(site.getStep().request()::coversKey)
            .distinct()
            .sorted()
            .map(key -> new Request(Verb.DELETE, key, ""))
            .toList();
    List<Edit> edits = new ArrayList<>();
    deletes.forEach(delete -> edits.add(replaceByRequests(site, List.of(delete))));
    if (deletes.size() > 1) {
      edits.add(0, replaceByRequests(site, deletes));
    }
    return edits;
  }

  /** Keeps the value, which a later conditional put may expect. */
  static List<Edit> replaceConditionalPut(Site site) {
    String key = site.getStep().request().first();
    Request put = new Request(Verb.PUT, key, site.getStep().request().second());
    Request read = new Request(Verb.GET, key, "");
    Request lockingRead = new Request(Verb.GETFORUPDATE, key, "");
    return (site.getStep().reply().equals(Reply.MISMATCHED)
            ? Stream.of(List.of(read), List.of(lockingRead))
            : Stream.of(List.of(read, put), List.of(put), List.of(read), List.of(lockingRead, put)))
        .map(requests -> replaceByRequests(site, requests))
        .toList();
  }

  /** Removes a savepoint and the rollbacks to it, with or without the statements that they undo. */
  static List<Edit> removeSavepoint(Site site) {
    Transaction transaction = site.findTransaction();
    if (transaction == null) {
      return OperationEdits.removeStatement(site);
    }
    String name = site.getStep().request().first();
    List<Integer> namingIndexes =
        transaction.operations().stream()
            .filter(
                each ->
                    each.request().verb().namesSavepoint() && each.request().first().equals(name))
            .map(Statement::stepIndex)
            .toList();
    if (namingIndexes.isEmpty()) {
      return OperationEdits.removeStatement(site);
    }
    List<Integer> undoneIndexes =
        transaction.operations().stream()
            .map(Statement::stepIndex)
            .filter(
                index ->
                    namingIndexes.get(0) <= index
                        && index <= namingIndexes.get(namingIndexes.size() - 1))
            .toList();
    List<Edit> edits =
        new ArrayList<>(
            List.of(removeStatements(site, undoneIndexes), removeStatements(site, namingIndexes)));
    if (site.isFirstOperation()) {
      // The first statement can take the snapshot, which a read of an unused key does too.
      edits.add(
          editor -> {
            removeStatements(site, namingIndexes.subList(1, namingIndexes.size()))
                .applyEdit(editor);
            editor.setRequest(site.index(), site.createPrivateRead());
          });
    }
    return edits;
  }

  private static Edit removeStatements(Site site, List<Integer> startIndexes) {
    return editor ->
        startIndexes.forEach(
            index -> editor.removeSteps(site.getTrace().listStatementSteps(index)));
  }

  static Edit replaceByRequests(Site site, List<Request> requests) {
    Step step = site.getStep();
    return editor -> {
      editor.replaceRequest(site.index(), requests.get(0));
      for (Request request : requests.subList(1, requests.size())) {
        editor.insertAfter(
            site.index(),
            new Step(
                step.session(),
                request,
                request.verb().isRead() ? Reply.NIL : Reply.OK,
                step.delay()));
      }
    };
  }
}
