package isofarm.history.jepsen;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.base.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The tokens of EDN, and of the Clojure printer's additions to it. Tags are dropped, and lists are
 * sequences. Integers and short repeated keywords allocate nothing.
 */
final class EdnTokenizer implements Tokenizer {
  private static final int MAXIMUM_DEPTH = 1000;
  private static final int MAXIMUM_TOKEN_BYTES = 16 << 20;
  private static final int NAME_CACHE_BITS = 10;
  private static final int NO_TOKEN = 0;

  /** The scalars of {@link Token#OTHER} that are not symbols. */
  private static final Pattern LITERAL =
      Pattern.compile("(?s)[+-]?[0-9].*|\\\\.*|true|false|-?Inf|NaN");

  private static final boolean[] DELIMITERS = new boolean[256];

  static {
    for (byte delimiter : " \t\r\n\f,;\"()[]{}".getBytes(UTF_8)) {
      DELIMITERS[delimiter] = true;
    }
  }

  private final InputStream input;
  private byte[] buffer = new byte[1 << 16];
  private int position;
  private int filledCount;

  /** The index after the last delimiter in the buffer, so scanning an atom needs no bounds test. */
  private int limit;

  private int tokenStart;
  private int lineNumber = 1;

  private final byte[] closers = new byte[MAXIMUM_DEPTH];
  private final int[] openingLines = new int[MAXIMUM_DEPTH];
  private int depth;
  private int discardDepth;

  /** By depth, the namespace of a map with the prefix {@code #:namespace}, and its form count. */
  private final @Nullable String[] namespaces = new String[MAXIMUM_DEPTH + 1];

  private final int[] formCounts = new int[MAXIMUM_DEPTH + 1];
  private @Nullable String nextNamespace;

  private String text = "";
  private final long[] cachedNameBytes = new long[1 << NAME_CACHE_BITS];
  private final String[] cachedNames = new String[1 << NAME_CACHE_BITS];

  EdnTokenizer(InputStream input) {
    this.input = input;
  }

  @Override
  public String getText() {
    return text;
  }

  @Override
  public int getLineNumber() {
    return lineNumber;
  }

  @Override
  public long readToken() throws IOException {
    int formDepth = depth;
    String namespace = namespaces[formDepth];
    long token = readUnqualifiedToken();
    if (namespace != null && formCounts[formDepth]++ % 2 == 0) {
      qualifyKey(token, namespace);
    }
    return token;
  }

  /** A keyword or symbol without a namespace gets that of its map, and {@code _/name} has none. */
  private void qualifyKey(long token, String namespace) {
    if (token == Token.KEYWORD || (token == Token.OTHER && !LITERAL.matcher(text).matches())) {
      if (text.startsWith("_/")) {
        text = text.substring(2);
      } else if (text.indexOf('/') <= 0) {
        text = namespace + "/" + text;
      }
    }
  }

  private long readUnqualifiedToken() throws IOException {
    while (true) {
      tokenStart = position;
      int next = readByte();
      if (next >= '0' && next <= '9') {
        return readNumber(next - '0');
      } else if (next == ':') {
        return readKeyword();
      } else if (next == '[') {
        return openCollection(']', Token.SEQUENCE_START);
      } else if (next == ']' || next == '}' || next == ')' || next < 0) {
        return closeCollection(next);
      } else if (next != ' ' && next != ',') {
        int token = readOtherToken(next);
        if (token != NO_TOKEN) {
          return token;
        }
      }
    }
  }

  private int readOtherToken(int first) throws IOException {
    switch (first) {
      case '\t', '\r', '\f' -> {}
      case '\n' -> lineNumber++;
      case ';' -> skipComment();
      case '#' -> {
        return skipDispatch() ? openCollection('}', Token.SET_START) : NO_TOKEN;
      }
      case '(' -> {
        return openCollection(')', Token.SEQUENCE_START);
      }
      case '{' -> {
        return openCollection('}', Token.MAP_START);
      }
      case '"' -> {
        return readString();
      }
      default -> {
        return readSymbol(first);
      }
    }
    return NO_TOKEN;
  }

  private int openCollection(char closer, int token) {
    if (depth == MAXIMUM_DEPTH) {
      throw createError("collections are nested more than " + MAXIMUM_DEPTH + " deep");
    }
    openingLines[depth] = lineNumber;
    closers[depth++] = (byte) closer;
    namespaces[depth] = token == Token.MAP_START ? nextNamespace : null;
    formCounts[depth] = 0;
    nextNamespace = null;
    return token;
  }

  private int closeCollection(int closer) {
    if (depth > 0 && closers[depth - 1] == closer) {
      depth--;
      return Token.END;
    } else if (depth == 0 && closer < 0) {
      return Token.END_OF_INPUT;
    }
    throw createCloserError(closer < 0 ? "the end of the file" : "'" + (char) closer + "'");
  }

  private InvalidInputException createCloserError(String found) {
    return createError(
        depth == 0
            ? "found " + found + " outside any collection"
            : String.format(
                "expected '%c' to close the collection of line %d, found %s",
                (char) closers[depth - 1], openingLines[depth - 1], found));
  }

  private long readNumber(int firstDigit) throws IOException {
    byte[] bytes = buffer;
    int index = position;
    long value = firstDigit;
    int next = bytes[index];
    for (; next >= '0' && next <= '9'; next = bytes[++index]) {
      value = 10 * value + next - '0';
    }
    int end = next == 'N' ? index + 1 : index;
    if (index - tokenStart > Token.MAXIMUM_INTEGER_DIGITS || !DELIMITERS[bytes[end] & 0xff]) {
      return readSymbol('0' + firstDigit);
    }
    position = next == ' ' ? end + 1 : end;
    return value;
  }

  private int readKeyword() {
    text = readName(position);
    return Token.KEYWORD;
  }

  private int readSymbol(int first) throws IOException {
    if (first == '\\') {
      readByte(); // A character literal may be a delimiter.
      skipAtom();
      text = new String(buffer, tokenStart, position - tokenStart, UTF_8);
      return Token.OTHER;
    }
    text = readName(tokenStart);
    return text.equals("nil") ? Token.NIL : Token.OTHER;
  }

  /** Reads from {@code start} to the next delimiter. A name of up to 7 bytes is cached. */
  private String readName(int start) {
    byte[] bytes = buffer;
    int end = start;
    long packed = 1;
    for (int next = bytes[end] & 0xff; !DELIMITERS[next]; next = bytes[++end] & 0xff) {
      packed = packed << Byte.SIZE | next;
    }
    position = bytes[end] == ' ' ? end + 1 : end;
    int slot = (int) ((packed * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - NAME_CACHE_BITS));
    if (end - start >= Long.BYTES) {
      return new String(bytes, start, end - start, UTF_8);
    } else if (cachedNameBytes[slot] != packed) {
      cachedNameBytes[slot] = packed;
      cachedNames[slot] = new String(bytes, start, end - start, UTF_8);
    }
    return cachedNames[slot];
  }

  private void skipAtom() throws IOException {
    for (int next = peekByte(); next >= 0 && !DELIMITERS[next]; next = peekByte()) {
      position++;
    }
  }

  /** Reads a string and keeps its escape sequences, since the text only serves as an identity. */
  private int readString() throws IOException {
    int openingLine = lineNumber;
    for (int next = readByte(); next != '"'; next = readByte()) {
      int character = next == '\\' ? readByte() : next;
      if (character < 0) {
        throw createError("the string of line " + openingLine + " has no closing quote");
      }
      lineNumber += character == '\n' ? 1 : 0;
    }
    text = new String(buffer, tokenStart + 1, position - tokenStart - 2, UTF_8);
    return Token.STRING;
  }

  private void skipComment() throws IOException {
    for (int next = peekByte(); next != '\n' && next != '\r' && next >= 0; next = peekByte()) {
      tokenStart = ++position;
    }
  }

  /**
   * Skips a tag, a discarded form or a comment after {@code #}. Returns true if a set starts
   * instead.
   */
  private boolean skipDispatch() throws IOException {
    int next = peekByte();
    if (next == '{') {
      position++;
      return true;
    } else if (next == '_') {
      position++;
      discardForm();
    } else if (next <= ' ') {
      skipComment();
    } else if (next == '#' || next == '\'') {
      position++; // The rest of ##Inf or #'name is read as a symbol.
      if (peekByte() <= ' ' || peekByte() == '#') {
        skipComment();
      }
    } else {
      skipAtom();
      if (next == ':') {
        nextNamespace = new String(buffer, tokenStart + 2, position - tokenStart - 2, UTF_8);
      }
    }
    return false;
  }

  private void discardForm() throws IOException {
    if (++discardDepth == MAXIMUM_DEPTH) {
      throw createError("#_ is nested more than " + MAXIMUM_DEPTH + " deep");
    }
    int outerDepth = depth;
    do {
      if (readUnqualifiedToken() == Token.END_OF_INPUT || depth < outerDepth) {
        throw createError("expected a form after #_");
      }
    } while (depth > outerDepth);
    discardDepth--;
  }

  private int peekByte() throws IOException {
    return position < limit || fillBuffer() ? buffer[position] & 0xff : -1;
  }

  private int readByte() throws IOException {
    return position < limit || fillBuffer() ? buffer[position++] & 0xff : -1;
  }

  /** Moves the current token to the front and reads past a delimiter. Returns false at the end. */
  private boolean fillBuffer() throws IOException {
    filledCount -= tokenStart;
    System.arraycopy(buffer, tokenStart, buffer, 0, filledCount);
    position -= tokenStart;
    tokenStart = 0;
    limit = position;
    while (limit == position) {
      if (filledCount >= MAXIMUM_TOKEN_BYTES) {
        throw createError("a token is longer than " + MAXIMUM_TOKEN_BYTES + " bytes");
      } else if (filledCount == buffer.length) {
        buffer = Arrays.copyOf(buffer, 2 * filledCount);
      }
      int start = filledCount;
      int readCount = input.read(buffer, start, buffer.length - start);
      if (readCount >= 0) {
        filledCount += readCount;
      } else if (filledCount > position) {
        buffer[filledCount++] = ' '; // Ends the last atom.
      } else {
        return false;
      }
      for (int end = filledCount; end > start && limit == position; end--) {
        limit = DELIMITERS[buffer[end - 1] & 0xff] ? end : limit;
      }
    }
    return true;
  }

  private InvalidInputException createError(String cause) {
    return new InvalidInputException("line " + lineNumber + ": " + cause);
  }
}
