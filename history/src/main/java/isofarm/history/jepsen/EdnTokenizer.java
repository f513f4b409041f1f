package isofarm.history.jepsen;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.config.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * The tokens of EDN, and of the Clojure printer's additions to it. Tags are dropped, and lists and
 * sets are sequences. Integers and repeated keywords allocate nothing.
 */
final class EdnTokenizer implements Tokenizer {
  private static final int MAXIMUM_DEPTH = 1000;
  private static final int MAXIMUM_TOKEN_BYTES = 16 << 20;
  private static final int MAXIMUM_INTEGER_DIGITS = 18;
  private static final int NAME_CACHE_SIZE = 256;
  private static final boolean[] DELIMITERS = new boolean[256];

  static {
    " \t\r\n\f,;\"()[]{}".chars().forEach(character -> DELIMITERS[character] = true);
  }

  private final InputStream input;
  private byte[] buffer = new byte[1 << 16];
  private int position;
  private int limit;
  private int tokenStart;
  private int lineNumber = 1;

  private final byte[] closers = new byte[MAXIMUM_DEPTH];
  private final int[] openingLines = new int[MAXIMUM_DEPTH];
  private int depth;
  private int discardDepth;

  private long integer;
  private String text = "";
  private final byte[][] cachedNameBytes = new byte[NAME_CACHE_SIZE][0];
  private final String[] cachedNames = new String[NAME_CACHE_SIZE];

  EdnTokenizer(InputStream input) {
    this.input = input;
    Arrays.fill(cachedNames, "");
  }

  @Override
  public long getInteger() {
    return integer;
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
  public Token readToken() throws IOException {
    while (true) {
      tokenStart = position;
      int next = readByte();
      switch (next) {
        case ' ', ',', '\t', '\r', '\f' -> {}
        case '\n' -> lineNumber++;
        case ';' -> skipComment();
        case '#' -> {
          if (skipDispatch()) {
            return openCollection('}', Token.SEQUENCE_START);
          }
        }
        default -> {
          return readValue(next);
        }
      }
    }
  }

  private Token readValue(int first) throws IOException {
    return switch (first) {
      case '[' -> openCollection(']', Token.SEQUENCE_START);
      case '(' -> openCollection(')', Token.SEQUENCE_START);
      case '{' -> openCollection('}', Token.MAP_START);
      case ']', ')', '}', -1 -> closeCollection(first);
      case '"' -> readString();
      default -> readAtom(first);
    };
  }

  private Token openCollection(char closer, Token token) {
    if (depth == MAXIMUM_DEPTH) {
      throw createError("collections are nested more than " + MAXIMUM_DEPTH + " deep");
    }
    openingLines[depth] = lineNumber;
    closers[depth++] = (byte) closer;
    return token;
  }

  private Token closeCollection(int closer) {
    if (depth > 0 && closers[depth - 1] == closer) {
      depth--;
      return Token.END;
    } else if (depth == 0 && closer < 0) {
      return Token.END_OF_INPUT;
    }
    String found = closer < 0 ? "the end of the file" : "'" + (char) closer + "'";
    if (depth == 0) {
      throw createError("found " + found + " outside any collection");
    }
    throw createError(
        String.format(
            "expected '%c' to close the collection of line %d, found %s",
            (char) closers[depth - 1], openingLines[depth - 1], found));
  }

  private Token readAtom(int first) throws IOException {
    if (first == '\\') {
      readByte(); // A character literal may be a delimiter.
    }
    skipAtom();
    int end = position;
    if (first >= '0' && first <= '9' && parseInteger(buffer[end - 1] == 'N' ? end - 1 : end)) {
      return Token.INTEGER;
    }
    text = decodeName(first == ':' ? tokenStart + 1 : tokenStart, end);
    if (first == ':') {
      return Token.KEYWORD;
    }
    return text.equals("nil") ? Token.NIL : Token.OTHER;
  }

  private void skipAtom() throws IOException {
    do {
      int index = position;
      while (index < limit && !DELIMITERS[buffer[index] & 0xff]) {
        index++;
      }
      position = index;
    } while (position == limit && fillBuffer());
  }

  private boolean parseInteger(int end) {
    long value = 0;
    for (int index = tokenStart; index < end; index++) {
      int digit = buffer[index] - '0';
      if (digit < 0 || digit > 9) {
        return false;
      }
      value = 10 * value + digit;
    }
    integer = value;
    return end - tokenStart <= MAXIMUM_INTEGER_DIGITS;
  }

  private String decodeName(int start, int end) {
    int hash = 0;
    for (int index = start; index < end; index++) {
      hash = 31 * hash + buffer[index];
    }
    int slot = hash & (NAME_CACHE_SIZE - 1);
    byte[] cached = cachedNameBytes[slot];
    if (!Arrays.equals(cached, 0, cached.length, buffer, start, end)) {
      cachedNameBytes[slot] = Arrays.copyOfRange(buffer, start, end);
      cachedNames[slot] = new String(buffer, start, end - start, UTF_8);
    }
    return cachedNames[slot];
  }

  /** Reads a string and keeps its escape sequences, since the text only serves as an identity. */
  private Token readString() throws IOException {
    int openingLine = lineNumber;
    for (int next = readByte(); next != '"'; next = readByte()) {
      int character = next == '\\' ? readByte() : next;
      if (character < 0) {
        throw createError("the string of line " + openingLine + " has no closing quote");
      }
      lineNumber += character == '\n' ? 1 : 0;
    }
    text = decodeName(tokenStart + 1, position - 1);
    return Token.STRING;
  }

  private void skipComment() throws IOException {
    for (int next = peekByte(); next != '\n' && next != '\r' && next >= 0; next = peekByte()) {
      tokenStart = ++position;
    }
  }

  /** Skips a tag or a discarded form after {@code #}. Returns true if a set starts instead. */
  private boolean skipDispatch() throws IOException {
    int next = peekByte();
    if (next == '{') {
      position++;
      return true;
    } else if (next == '_') {
      position++;
      discardForm();
    } else if (next == '#' || next == '\'') {
      position++; // The rest of ##Inf or #'name is read as a symbol.
    } else {
      skipAtom();
    }
    return false;
  }

  private void discardForm() throws IOException {
    if (++discardDepth == MAXIMUM_DEPTH) {
      throw createError("#_ is nested more than " + MAXIMUM_DEPTH + " deep");
    }
    int outerDepth = depth;
    do {
      if (readToken() == Token.END_OF_INPUT || depth < outerDepth) {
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

  /** Moves the current token to the front and reads more input. Returns false at the end. */
  private boolean fillBuffer() throws IOException {
    int keptCount = limit - tokenStart;
    if (keptCount >= MAXIMUM_TOKEN_BYTES) {
      throw createError("a token is longer than " + MAXIMUM_TOKEN_BYTES + " bytes");
    }
    byte[] source = buffer;
    if (keptCount == buffer.length) {
      buffer = new byte[2 * keptCount];
    }
    System.arraycopy(source, tokenStart, buffer, 0, keptCount);
    position -= tokenStart;
    tokenStart = 0;
    limit = keptCount + Math.max(0, input.read(buffer, keptCount, buffer.length - keptCount));
    return limit > keptCount;
  }

  private InvalidInputException createError(String cause) {
    return new InvalidInputException("line " + lineNumber + ": " + cause);
  }
}
