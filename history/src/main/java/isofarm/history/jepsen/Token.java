package isofarm.history.jepsen;

/** The kinds of token that EDN and JSON have in common. */
enum Token {
  MAP_START,
  SEQUENCE_START,
  /** The end of a map or a sequence. */
  END,
  /** An integer from 0 to 10^18 - 1. */
  INTEGER,
  KEYWORD,
  STRING,
  NIL,
  /** Any other scalar, such as a symbol, a boolean or another number. */
  OTHER,
  END_OF_INPUT;

  boolean isStart() {
    return this == MAP_START || this == SEQUENCE_START;
  }
}
