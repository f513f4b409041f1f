package isofarm.search.workload;

import isofarm.config.ConsistencyModel;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import isofarm.shim.Feature;
import isofarm.target.TargetInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state that all programs of a run share: the target, unique values and unique key ranges. */
public final class Workload {
  /** Bounds the memory of a long run's history; later values are not padded. */
  private static final long PADDING_BYTE_BUDGET = 12 << 20;

  /** Together these scans of a separate key space cost about as much as loading its rows. */
  private static final int FULL_SCAN_COUNT = 6;

  /** Each index slows every write, and some keep the target from updating rows in place. */
  private static final int MAX_ACCESS_PATH_COUNT = 4;

  private static final int OLD_ROW_LIMIT = 2_048;

  private final TargetInfo target;
  private final ConsistencyModel model;
  private final SeededRandom random;
  private final TransactionModes modes;
  private final Statement begin;
  private final KeySpace mainKeySpace;
  private final List<Key> oldRows = new ArrayList<>();
  private List<Integer> accessPaths = List.of();

  /** Null in a run that never clears the store. */
  private @Nullable List<KeyGroup> unclearedGroups;

  private int keySpaceCount;
  private long paddingByteCount;
  private int valueCount;

  /** Creates a workload that uses only the features that {@code target} lists. */
  public Workload(
      TargetInfo target, TransactionModes modes, ConsistencyModel model, SeededRandom random) {
    this(target, modes, model, random, new KeySpace("", 0, random));
  }

  private Workload(
      TargetInfo target,
      TransactionModes modes,
      ConsistencyModel model,
      SeededRandom random,
      KeySpace mainKeySpace) {
    this.target = target;
    this.model = model;
    this.random = random;
    this.modes = modes;
    begin = new Statement(modes.getDefaultBegin());
    this.mainKeySpace = mainKeySpace;
  }

  /**
   * Returns a workload whose key ranges lie between those of this one, and that creates no index.
   */
  public Workload createDisjointWorkload(SeededRandom otherRandom) {
    return new Workload(
        new TargetInfo(
            target.build(), target.features(), target.tasks(), target.forms().withoutPaths()),
        modes,
        model,
        otherRandom,
        mainKeySpace);
  }

  /** Returns a key that no round uses. */
  public String createUnusedKey() {
    return mainKeySpace.createRangePrefix();
  }

  public KeyGroup createKeyGroup(Settings settings, boolean isHot) {
    return createKeyGroup(mainKeySpace, settings, isHot);
  }

  public KeyGroup createKeyGroup(KeySpace keySpace, Settings settings, boolean isHot) {
    KeyGroup group = new KeyGroup(this, keySpace, settings, isHot);
    if (unclearedGroups != null) {
      unclearedGroups.add(group);
    }
    return group;
  }

  /**
   * Returns the groups that were created since the previous call, whose rows the caller deletes.
   */
  public List<KeyGroup> takeUnclearedGroups() {
    List<KeyGroup> groups = unclearedGroups == null ? List.of() : unclearedGroups;
    unclearedGroups = new ArrayList<>();
    oldRows.clear();
    return groups;
  }

  /** Returns a key space that is disjoint from all others, since '|' follows every digit. */
  public KeySpace createKeySpace() {
    return new KeySpace(
        "|" + Integer.toString(keySpaceCount++, Character.MAX_RADIX) + "|",
        FULL_SCAN_COUNT,
        random);
  }

  public TransactionModes getModes() {
    return modes;
  }

  /**
   * Draws the access paths that the run uses besides the default one. Returns the program that
   * creates their indexes and must run first, or null if they need none.
   */
  public @Nullable Program drawAccessPaths() {
    List<String> tasks = target.forms().pathTasks();
    if (tasks.size() == 1) {
      return null;
    }
    accessPaths =
        Stream.generate(() -> random.drawInteger(1, tasks.size() - 1))
            .limit(random.drawInteger(0, MAX_ACCESS_PATH_COUNT))
            .distinct()
            .toList();
    List<Statement> statements =
        accessPaths.stream()
            .map(tasks::get)
            .filter(task -> !task.isEmpty())
            .map(task -> new Statement(new Request(Verb.MAINTAIN, task, "")))
            .toList();
    return statements.isEmpty() ? null : new Program(statements, false);
  }

  List<Integer> getAccessPaths() {
    return accessPaths;
  }

  public SeededRandom getRandom() {
    return random;
  }

  TargetInfo getTarget() {
    return target;
  }

  public boolean hasFeature(Feature feature) {
    return target.features().contains(feature);
  }

  ConsistencyModel getModel() {
    return model;
  }

  Statement getBegin() {
    return begin;
  }

  /** Records filler keys that a finished round wrote and that nothing writes again. */
  void addOldRows(List<Key> keys) {
    oldRows.addAll(keys);
    if (oldRows.size() > OLD_ROW_LIMIT) {
      oldRows.subList(0, oldRows.size() - OLD_ROW_LIMIT / 2).clear();
    }
  }

  /** Returns up to {@code count} old rows that were written consecutively. */
  List<Key> listOldRows(int count) {
    int startIndex = random.drawInteger(0, Math.max(0, oldRows.size() - count));
    return List.copyOf(oldRows.subList(startIndex, Math.min(oldRows.size(), startIndex + count)));
  }

  /**
   * Returns a value that is unique in the run, padded to {@code requestedSize} within the budget.
   */
  String createValue(int requestedSize) {
    paddingByteCount += requestedSize;
    int minimumSize = paddingByteCount <= PADDING_BYTE_BUDGET ? requestedSize : 0;
    String number = Integer.toString(++valueCount);
    return minimumSize <= number.length()
        ? number
        : number + "x".repeat(minimumSize - number.length());
  }
}
