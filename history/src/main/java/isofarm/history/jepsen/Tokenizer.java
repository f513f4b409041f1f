package isofarm.history.jepsen;

import java.io.IOException;

/** Splits input into tokens in which every start has its end; unbalanced input is an error. */
interface Tokenizer {
  /** Returns the next {@link Token}. */
  long readToken() throws IOException;

  /** Returns the current keyword without its colon, string, or other scalar. */
  String getText() throws IOException;

  int getLineNumber();
}
