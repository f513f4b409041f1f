package isofarm.history.jepsen;

/**
 * The tokens that EDN and JSON have in common. A token is a {@code long}: one of these constants,
 * or an integer from 0 to 10^18 - 1 that stands for itself.
 */
final class Token {
  static final int MAP_START = -1;
  static final int SEQUENCE_START = -2;
  static final int SET_START = -3;

  /** The end of a map, a sequence or a set. */
  static final int END = -4;

  static final int NIL = -5;
  static final int END_OF_INPUT = -6;

  // These three have a text.
  static final int KEYWORD = -7;
  static final int STRING = -8;

  /** Any other scalar, such as a symbol, a boolean or another number. */
  static final int OTHER = -9;

  static final int MAXIMUM_INTEGER_DIGITS = 18;

  private Token() {}

  static boolean isStart(long token) {
    return token < 0 && token >= SET_START;
  }

  static boolean hasText(long token) {
    return token <= KEYWORD;
  }
}
