package isofarm.history.table;

import isofarm.history.step.Request;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Interns keys and values. A token is either a non-negative integer that stands for itself, or the
 * negative result of {@link #internText}. Equal tokens on different keys are different values.
 */
public final class Symbols {
  private static final int MAXIMUM_DIGITS = 9;

  private final Object2IntOpenHashMap<String> tokenOfText = new Object2IntOpenHashMap<>();
  private final List<String> texts = new ArrayList<>();
  private final Int2IntOpenHashMap keyOfToken = new Int2IntOpenHashMap();
  private final IntArrayList keyTokens = new IntArrayList();
  private final Long2IntOpenHashMap valueOfKeyAndToken = new Long2IntOpenHashMap();
  private final IntArrayList valueTokens = new IntArrayList();

  Symbols() {
    keyOfToken.defaultReturnValue(History.NONE);
    valueOfKeyAndToken.defaultReturnValue(History.NONE);
  }

  public int internText(String text) {
    int token = tokenOfText.putIfAbsent(text, ~texts.size());
    if (token == 0) {
      token = ~texts.size();
      texts.add(text);
    }
    return token;
  }

  public int internKey(int token) {
    int key = keyOfToken.putIfAbsent(token, keyTokens.size());
    if (key == History.NONE) {
      key = keyTokens.size();
      keyTokens.add(token);
    }
    return key;
  }

  /** Returns the key that {@link #internKey} has given {@code token}, or {@code NONE}. */
  public int findKey(int token) {
    return keyOfToken.get(token);
  }

  public int getKeyToken(int key) {
    return keyTokens.getInt(key);
  }

  /** Adds a key without a lookup, for a reader that keeps its own index of distinct names. */
  int addKey(String name) {
    keyTokens.add(~texts.size());
    texts.add(name);
    return keyTokens.size() - 1;
  }

  /** Returns the token of a register value. */
  int internRegisterText(String text) {
    int integer = parseInteger(text, 0, text.length());
    return integer == History.NONE ? internText(text) : integer;
  }

  /**
   * Returns the token of the list element from {@code start} to {@code end}, with its terminator.
   */
  int internElementText(String text, int start, int end) {
    boolean isTerminated = end > start && text.charAt(end - 1) == Request.ELEMENT_TERMINATOR;
    int integer = isTerminated ? parseInteger(text, start, end - 1) : History.NONE;
    return integer == History.NONE ? internText(text.substring(start, end)) : integer;
  }

  /** Returns {@code NONE} unless the range is exactly what {@link #formatToken} would print. */
  private static int parseInteger(String text, int start, int end) {
    if (end == start
        || end - start > MAXIMUM_DIGITS
        || (text.charAt(start) == '0' && end - start > 1)) {
      return History.NONE;
    }
    int value = 0;
    for (int index = start; index < end; index++) {
      int digit = text.charAt(index) - '0';
      if (digit < 0 || digit > 9) {
        return History.NONE;
      }
      value = 10 * value + digit;
    }
    return value;
  }

  int internValue(int key, int token) {
    long pair = (long) key << Integer.SIZE | Integer.toUnsignedLong(token);
    int value = valueOfKeyAndToken.putIfAbsent(pair, valueTokens.size());
    if (value == History.NONE) {
      value = valueTokens.size();
      valueTokens.add(token);
    }
    return value;
  }

  public int getKeyCount() {
    return keyTokens.size();
  }

  public int getValueCount() {
    return valueTokens.size();
  }

  public String formatKey(int key) {
    return formatToken(keyTokens.getInt(key));
  }

  /** Names the first member of {@code keys}, which must exist, and counts the others. */
  public String formatKeys(BitSet keys) {
    int otherCount = keys.cardinality() - 1;
    return "'"
        + formatKey(keys.nextSetBit(0))
        + "'"
        + (otherCount == 0 ? "" : " and " + otherCount + " more");
  }

  String formatValue(int value) {
    return formatToken(valueTokens.getInt(value));
  }

  /** The text token of a list element includes its terminator, and an integer token gets one. */
  String formatElement(int value) {
    boolean isText = valueTokens.getInt(value) < 0;
    return isText ? formatValue(value) : formatValue(value) + Request.ELEMENT_TERMINATOR;
  }

  private String formatToken(int token) {
    return token < 0 ? texts.get(~token) : Integer.toString(token);
  }

  void releaseIndexes() {
    valueOfKeyAndToken.clear();
    valueOfKeyAndToken.trim();
  }
}
