package isofarm.shrinker.feature;

import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.shrinker.phenomenon.Trace;
import isofarm.shrinker.schedule.ScheduleEditor;
import isofarm.target.StatementForms;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Edits that make one statement plainer. Each method returns alternatives for one site. */
public final class OperationEdits {
  private OperationEdits() {}

  static List<Edit> removeStatement(Site site) {
    return List.of(editor -> editor.removeSteps(site.getTrace().listStatementSteps(site.index())));
  }

  private static Edit replaceRequest(Site site, Request request) {
    return editor -> editor.replaceRequest(site.index(), request);
  }

  private static Edit mapRequest(Site site, UnaryOperator<Request> mapping) {
    return editor -> editor.mapRequest(site.index(), mapping);
  }

  private static Request createGet(String key) {
    return new Request(Verb.GET, key, "");
  }

  /** The index keeps the values of simultaneous edits distinct. */
  private static Request createPut(Site site, String key) {
    return new Request(
        Verb.PUT,
        key,
        site.getTrace().findUnusedName() + site.index() + Request.ELEMENT_TERMINATOR);
  }

  /** The tasks before the first transaction only create the indexes of access paths. */
  static boolean isTask(Site site) {
    List<Step> steps = site.getTrace().getSteps();
    return site.getStep().hasVerb(Verb.MAINTAIN)
        && !(steps.subList(0, site.index()).stream().allMatch(step -> step.hasVerb(Verb.MAINTAIN))
            && steps.stream().anyMatch(OperationEdits::hasAccessPath));
  }

  static List<Edit> replaceValue(Site site) {
    String value = createPut(site, "").second();
    return List.of(mapRequest(site, old -> old.withValue(value)));
  }

  /** Replaces an append or a delete by a PUT, also after a GET, or a delete by a GET. */
  static List<Edit> replaceWrite(Site site) {
    Request write = site.getStep().request();
    Request put = createPut(site, write.first());
    Step read = ScheduleEditor.createStep(site.getStep().session(), createGet(write.first()));
    List<Edit> edits = new ArrayList<>();
    edits.add(replaceRequest(site, put));
    edits.add(replaceRequest(site, put.withForm(write.form())));
    edits.add(editor -> editor.replaceRequest(site.index(), put).insertBefore(site.index(), read));
    if (write.verb() == Verb.DELETE) {
      edits.add(replaceRequest(site, read.request()));
    }
    return edits;
  }

  /** Makes a write outside the core a read, or gives it a key or a transaction of its own. */
  public static List<Edit> detachWrite(Site site) {
    Step step = site.getStep();
    Transaction transaction = site.findTransaction();
    if (transaction == null
        || !step.isOperation()
        || !step.request().verb().isWrite()
        || site.isCore()) {
      return List.of();
    }
    Trace trace = site.getTrace();
    List<Edit> edits = new ArrayList<>();
    if (trace.hasPrivateKey(site.index())) {
      edits.add(replaceRequest(site, createGet(step.request().first())));
    } else {
      edits.add(replaceRequest(site, site.createPrivateRead()));
      edits.add(replaceRequest(site, createPut(site, site.createPrivateRead().first())));
    }
    if (site.occurrence().isCoreTransaction(transaction)) {
      edits.add(
          editor -> moveToNewTransaction(editor, trace, transaction, site.index(), site.index()));
    }
    return edits;
  }

  /** Runs the operation at {@code index} in its own transaction, after {@code destinationIndex}. */
  public static ScheduleEditor moveToNewTransaction(
      ScheduleEditor editor, Trace trace, Transaction source, int index, int destinationIndex) {
    return editor
        .removeSteps(trace.listStatementSteps(index))
        .insertTransaction(
            destinationIndex,
            trace.getStep(source.id()).request(),
            List.of(trace.getStep(index).request()));
  }

  /** Gives a read outside the core a key of its own. */
  public static List<Edit> detachRead(Site site) {
    Step step = site.getStep();
    return step.isOperation()
            && step.request().verb().isRead()
            && !site.isCore()
            && !site.getTrace().isPrivateRead(site.index())
        ? List.of(replaceRequest(site, site.createPrivateRead()))
        : List.of();
  }

  /** Replaces a locking read by a GET. Outside the core, a PUT may take its lock instead. */
  static List<Edit> replaceLockingRead(Site site) {
    String key = site.getStep().request().first();
    Edit read = replaceRequest(site, createGet(key));
    return site.isCore()
        ? List.of(read)
        : List.of(read, replaceRequest(site, createPut(site, key)));
  }

  /** Replaces a scan by reads of the core's keys in its range, of one written key, or of each. */
  static List<Edit> replaceScan(Site site) {
    Request scan = site.getStep().request();
    List<String> writtenKeys =
        site.getTrace().getSteps().stream()
            .filter(
                step ->
                    step.isOperation()
                        && step.request().verb().isWrite()
                        && !step.request().verb().hasRange())
            .map(step -> step.request().first())
            .filter(scan::coversKey)
            .distinct()
            .sorted()
            .toList();
    List<Edit> edits = new ArrayList<>();
    edits.add(
        replaceByReads(
            site,
            writtenKeys.stream()
                .filter(key -> site.occurrence().coversCoreKey(createGet(key)))
                .toList()));
    writtenKeys.forEach(key -> edits.add(replaceByReads(site, List.of(key))));
    if (hasVariant(site.getStep())) {
      // Such a variant can lock its rows.
      writtenKeys.forEach(
          key -> edits.add(replaceRequest(site, new Request(Verb.GETFORUPDATE, key, ""))));
    }
    edits.add(replaceByReads(site, writtenKeys));
    return edits;
  }

  private static Edit replaceByReads(Site site, List<String> keys) {
    return CompositeEdits.replaceByRequests(
        site,
        keys.isEmpty()
            ? List.of(site.createPrivateRead())
            : keys.stream().map(OperationEdits::createGet).toList());
  }

  static List<Edit> removeReadOnly(Site site) {
    return List.of(
        mapRequest(site, old -> TransactionMode.fromRequest(old).withReadOnly(false).toRequest()));
  }

  static List<Edit> removeWeakerLevel(Site site) {
    TransactionMode plain = TransactionMode.fromRequest(site.begin());
    return List.of(
        mapRequest(
            site,
            old -> plain.withReadOnly(TransactionMode.fromRequest(old).isReadOnly()).toRequest()));
  }

  public static boolean hasAccessPath(Step step) {
    return step.isOperation() && StatementForms.decodePath(step.request().form()) != 0;
  }

  static List<Edit> removeAccessPath(Site site) {
    return List.of(
        mapRequest(site, old -> old.withForm(StatementForms.decodeVariant(old.form()))),
        mapRequest(site, old -> old.withForm(0)));
  }

  /** Returns whether a SQL target runs {@code step} as another statement than its verb's first. */
  public static boolean hasVariant(Step step) {
    return step.isOperation() && StatementForms.decodeVariant(step.request().form()) != 0;
  }

  static List<Edit> removeVariant(Site site) {
    return List.of(
        mapRequest(
            site,
            old ->
                old.withForm(StatementForms.encodeForm(StatementForms.decodePath(old.form()), 0))));
  }

  /** Returns the first word of the step's SQL text, such as MERGE, or else its verb. */
  static String nameStatement(Site site) {
    Step step = site.getStep();
    return step.sql() == null ? step.request().verb().name() : step.sql().split(" ", 2)[0];
  }
}
