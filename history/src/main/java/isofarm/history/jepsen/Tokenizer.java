package isofarm.history.jepsen;

import java.io.IOException;

/** A stream of tokens in which every start has its end; unbalanced input is an error. */
interface Tokenizer {
  Token readToken() throws IOException;

  /** Returns the value of the current {@link Token#INTEGER}. */
  long getInteger() throws IOException;

  /** Returns the current keyword without its colon, string, or other scalar. */
  String getText() throws IOException;

  int getLineNumber();
}
