package isofarm.search.workload;

import isofarm.config.ConsistencyModel;
import isofarm.history.step.Request;
import isofarm.history.step.ScanOptions;
import isofarm.history.step.Verb;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import isofarm.shim.Feature;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The settings and keys of one round, and the requests that they imply. */
public final class RoundContext {
  /** Leaves room for unpadded elements below the protocol's limit of 64 KiB a value. */
  private static final int PADDED_BYTE_LIMIT = 36_000;

  /** Reply bytes grow with the value size times the square of the transaction count. */
  private static final int REPLY_BYTE_BUDGET = 300_000;

  private static final int MAX_SCAN_LIMIT = 6;
  private static final int PRELOADED_VALUE_PERCENT = 65;

  private static final int WEAKER_FIRST_PERCENT = 70;
  private static final int WEAKER_OTHER_PERCENT = 20;

  final Workload workload;
  final Settings settings;
  final SeededRandom random;
  final KeyGroup group;
  final List<Key> keys;
  private final int valueSize;
  final FormChooser forms;

  public RoundContext(
      Workload workload, Settings settings, KeyGroup group, int keyCount, int transactionCount) {
    this.workload = workload;
    this.settings = settings;
    this.group = group;
    random = workload.getRandom();
    keys = group.selectKeys(keyCount, settings);
    // A shrinker cannot shorten a value by itself while a conditional put expects it.
    valueSize =
        hasKnownRows() && settings.isEnabled(Parameter.CONDITIONAL_PUTS)
            ? 0
            : Math.min(
                settings.getValue(Parameter.VALUE_SIZE),
                REPLY_BYTE_BUDGET / transactionCount / transactionCount);
    forms = new FormChooser(workload, settings);
  }

  public Settings getSettings() {
    return settings;
  }

  public ConsistencyModel getModel() {
    return workload.getModel();
  }

  public KeyGroup getGroup() {
    return group;
  }

  /** Chooses the BEGIN of each of the round's {@code programs}, once their operations are final. */
  public void assignModes(List<Program> programs) {
    // A weaker transaction's own decisions are hardly checked, so it is mostly the one that ends
    // first.
    Program first = Collections.min(programs, Comparator.comparingDouble(Program::getEndRank));
    for (Program program : programs) {
      boolean isWeaker =
          settings.isEnabled(Parameter.WEAKER_LEVELS)
              && random.drawChance(
                  program.equals(first) ? WEAKER_FIRST_PERCENT : WEAKER_OTHER_PERCENT);
      workload.getModes().assignMode(this, program, isWeaker);
    }
  }

  /** Returns true with the percentage that {@code parameter} has in this round. */
  boolean drawChance(Parameter parameter) {
    return random.drawChance(settings.getValue(parameter));
  }

  Key drawKey() {
    double position = random.drawFraction();
    if (settings.isEnabled(Parameter.SKEW)) {
      position *= position;
    }
    return keys.get((int) (position * keys.size()));
  }

  /** Returns a point read, a locking read or a scan that covers {@code key}. */
  Request createRead(Key key) {
    if (drawChance(Parameter.SCANS)) {
      return addScanOptions(createScan(key));
    }
    return new Request(
        drawChance(Parameter.LOCKING_READS) ? Verb.GETFORUPDATE : Verb.GET, key.name, "");
  }

  /** Returns whether the round may delete ranges and write conditionally. */
  boolean hasKnownRows() {
    return group.hasKnownRows && settings.needsKnownRows();
  }

  private Request addScanOptions(Request scan) {
    ScanOptions options =
        new ScanOptions(
            drawChance(Parameter.REVERSE_SCANS),
            drawChance(Parameter.SCAN_LIMITS) ? random.drawLogUniform(1, MAX_SCAN_LIMIT) : 0);
    return options.equals(ScanOptions.NONE) ? scan : scan.withScanOptions(options);
  }

  /** Returns whether writes of {@code key} can mix verbs or repeat a value. */
  boolean hasSpecialWrites(Key key) {
    return !key.isList
        && (settings.isEnabled(Parameter.EQUAL_VALUES)
            ? key == keys.get(0)
            : settings.isEnabled(Parameter.MIXED_WRITES));
  }

  /** Returns an append, a put or a delete. */
  Request createWrite(Key key) {
    if (hasKnownRows() && drawChance(Parameter.RANGE_DELETES)) {
      recordWrite(key, false, 0);
      return createRange(Verb.DELETERANGE, key);
    }
    // Deleting an absent key is a distinct code path, but it rarely creates a dependency.
    if (!key.isList && drawChance(Parameter.DELETES) && (key.isPresent || random.drawChance(10))) {
      return createDelete(key);
    }
    // The other keys keep unique values, through which a proof can run.
    if (key.isList || (settings.isEnabled(Parameter.EQUAL_VALUES) && key != keys.get(0))) {
      return createValueWrite(key, true);
    }
    if (drawChance(Parameter.MIXED_WRITES)) {
      return createAppend(key, workload.createValue(0));
    } else if (!key.hasEmptyVersion && drawChance(Parameter.EMPTY_VALUES)) {
      key.hasEmptyVersion = true;
      return createPut(key, "");
    }
    String earlierValue = drawChance(Parameter.EQUAL_VALUES) ? drawEarlierValue(key) : null;
    return earlierValue == null ? createValueWrite(key, true) : createPut(key, earlierValue);
  }

  /**
   * The preloaded value gives a write that changes nothing or reverts another. The latest value
   * gives equal writes of concurrent transactions.
   */
  private @Nullable String drawEarlierValue(Key key) {
    return random.drawChance(PRELOADED_VALUE_PERCENT) ? key.firstValue : key.latestValue;
  }

  /** Returns whether the next write of {@code key} is a {@link #createConditionalPut}. */
  boolean drawConditionalPut(Key key) {
    return hasKnownRows() && key.firstValue != null && drawChance(Parameter.CONDITIONAL_PUTS);
  }

  /** Expects {@code ownValue} if the transaction has put one, but sometimes the value before it. */
  Request createConditionalPut(Key key, @Nullable String ownValue) {
    String expectedValue =
        ownValue != null && random.drawChance(75)
            ? ownValue
            : Objects.requireNonNull(drawEarlierValue(key));
    return Request.createConditionalPut(
        key.name, expectedValue, createValueWrite(key, false).second());
  }

  /**
   * Returns a write of {@code key} that will be rolled back, so that later requests do not expect
   * it.
   */
  Request createUndoneWrite(Key key) {
    key.needsFinalRead = true;
    if (hasKnownRows() && drawChance(Parameter.RANGE_DELETES)) {
      return createRange(Verb.DELETERANGE, key);
    } else if (workload.hasFeature(Feature.DELETE) && random.drawChance(25)) {
      return new Request(Verb.DELETE, key.name, "");
    }
    String value = workload.createValue(0);
    return key.isList
        ? new Request(Verb.APPEND, key.name, value + Request.ELEMENT_TERMINATOR)
        : new Request(Verb.PUT, key.name, value);
  }

  Request createDelete(Key key) {
    recordWrite(key, false, 0);
    return new Request(Verb.DELETE, key.name, "");
  }

  /** Returns an append or a put of a unique value. */
  Request createValueWrite(Key key, boolean mayPad) {
    boolean isPadded =
        mayPad
            && valueSize > 0
            && key.writtenByteCount + valueSize <= PADDED_BYTE_LIMIT
            && random.drawChance(70);
    return createValueWrite(key, isPadded ? valueSize : 0);
  }

  /** The same with a value that is padded to {@code size} bytes. */
  Request createValueWrite(Key key, int size) {
    String value = workload.createValue(size);
    if (key.isList) {
      return createAppend(key, value);
    }
    key.firstValue = Objects.requireNonNullElse(key.firstValue, value);
    key.latestValue = value;
    return createPut(key, value);
  }

  private Request createPut(Key key, String value) {
    recordWrite(key, true, value.length() + 1);
    return new Request(Verb.PUT, key.name, value);
  }

  private Request createAppend(Key key, String element) {
    recordWrite(key, true, element.length() + 1);
    return new Request(Verb.APPEND, key.name, element + Request.ELEMENT_TERMINATOR);
  }

  private Request createScan(Key key) {
    if (drawChance(Parameter.WIDE_SCANS)) {
      return group.keySpace.createWideScan(key);
    }
    return createRange(Verb.SCAN, key);
  }

  /** Puts each bound at the end of the key's range, next to {@code key}, or on another key. */
  private Request createRange(Verb verb, Key key) {
    String start = random.drawChance(40) ? key.name : key.rangePrefix;
    String end = random.drawChance(35) ? key.name + "!" : key.computeRangeEnd();
    Key neighbor = random.drawElement(keys);
    if (neighbor.rangePrefix.equals(key.rangePrefix) && random.drawChance(30)) {
      if (neighbor.name.compareTo(key.name) > 0) {
        end = neighbor.name;
      } else {
        start = neighbor.name;
      }
    }
    return new Request(verb, start, end);
  }

  private static void recordWrite(Key key, boolean isPresent, int byteCount) {
    key.isWritten = true;
    key.isPresent = isPresent;
    key.needsFinalRead = true;
    key.writtenByteCount += byteCount;
  }
}
