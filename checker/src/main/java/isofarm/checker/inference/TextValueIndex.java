package isofarm.checker.inference;

import static isofarm.history.table.History.NONE;

import isofarm.history.step.Verb;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The index of a key with any mix of puts, deletes and appends, whose values may repeat. */
final class TextValueIndex implements ValueIndex {
  /** The reader itself and two other writers decide whether a read is ambiguous. */
  private static final int MAXIMUM_WRITERS_PER_EFFECT = 3;

  /**
   * What a transaction's writes up to one of them determine about the value.
   *
   * @param text the value, null if absent; or the end of the value if {@code isSuffix}
   */
  private record Effect(@Nullable String text, boolean isSuffix) {}

  private final KeyContext context;
  private final History history;
  private final Map<Integer, Effect> effectOfWrite = new HashMap<>();
  private final Map<Effect, IntArrayList> committableWrites = new HashMap<>();
  private final Map<Effect, Integer> firstWrites = new HashMap<>();
  private final SortedSet<Integer> suffixLengths = new TreeSet<>();
  private final Map<String, Integer> resultNumbers = new HashMap<>();

  /**
   * Per write, the delete or read that directly precedes its transaction's first written value, if
   * only appends follow. It may lock no row, so at weak models it does not determine the value.
   */
  private final Map<Integer, Integer> bases = new HashMap<>();

  TextValueIndex(KeyContext context) {
    this.context = context;
    history = context.history;
    for (int index = 0; index < context.writes.size(); index++) {
      int write = context.writes.getInt(index);
      Effect effect = computeEffect(index == 0 ? NONE : context.writes.getInt(index - 1), write);
      effectOfWrite.put(write, effect);
      firstWrites.putIfAbsent(effect, write);
      if (effect.isSuffix && effect.text != null) {
        suffixLengths.add(effect.text.length());
      }
      if (context.mayBeCommittedState(index)) {
        IntArrayList writes =
            committableWrites.computeIfAbsent(effect, unused -> new IntArrayList());
        if (writes.isEmpty()
            || (writes.size() < MAXIMUM_WRITERS_PER_EFFECT
                && !context.isSameTransaction(writes.topInt(), write))) {
          writes.add(write);
        }
      }
    }
  }

  private Effect computeEffect(int previousWrite, int write) {
    String text = history.formatValue(write);
    boolean isAppend = history.getVerb(write) == Verb.APPEND;
    Effect previous = effectOfWrite.get(previousWrite);
    boolean isFirst = !context.isSameTransaction(previousWrite, write);
    boolean isPartial = history.isPartial(history.getTransaction(write));
    int base =
        isFirst ? context.findPreviousAccess(write) : bases.getOrDefault(previousWrite, NONE);
    boolean followsOnlyDeletes = !isFirst && base == previousWrite;
    if (text == null && !isPartial && (isFirst || followsOnlyDeletes)) {
      bases.put(write, write);
    } else if (isAppend) {
      bases.put(write, base);
    }
    if (!isAppend || previous == null || isFirst || isPartial || followsOnlyDeletes) {
      return new Effect(text, isAppend);
    }
    return new Effect(Objects.requireNonNullElse(previous.text, "") + text, previous.isSuffix);
  }

  @Override
  public int identifyResult(int read) {
    String result = history.formatValue(read);
    return result == null ? NONE : resultNumbers.computeIfAbsent(result, unused -> read);
  }

  @Override
  public int findSource(int read) {
    int source = NONE;
    int anyWrite = NONE;
    for (Effect effect : listEffects(Objects.requireNonNull(history.formatValue(read)))) {
      anyWrite = anyWrite == NONE ? firstWrites.getOrDefault(effect, NONE) : anyWrite;
      for (int write : committableWrites.getOrDefault(effect, IntArrayList.of())) {
        if (context.isSameTransaction(write, read) || context.isSameTransaction(source, write)) {
          continue;
        } else if (source != NONE) {
          return AMBIGUOUS;
        }
        source = write;
      }
    }
    return source == NONE ? anyWrite : source;
  }

  /** Returns the effects that are consistent with {@code result}. */
  private List<Effect> listEffects(String result) {
    List<Effect> effects = new ArrayList<>(List.of(new Effect(result, false)));
    for (int length : suffixLengths.headSet(result.length() + 1)) {
      effects.add(new Effect(result.substring(result.length() - length), true));
    }
    return effects;
  }

  @Override
  public boolean producesResult(int write, int read) {
    String result = history.formatValue(read);
    Effect effect = Objects.requireNonNull(effectOfWrite.get(write));
    return result == null ? effect.text == null : listEffects(result).contains(effect);
  }

  @Override
  public int findContradictedBase(int write, int read) {
    int base = bases.getOrDefault(write, NONE);
    if (base == NONE || base == write) {
      return NONE;
    }
    String expected =
        Objects.requireNonNullElse(history.formatValue(base), "")
            + Objects.requireNonNull(effectOfWrite.get(write)).text;
    return expected.equals(history.formatValue(read)) ? NONE : base;
  }
}
