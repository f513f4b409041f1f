package isofarm.history.jepsen;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.base.ParserBase;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.io.InputStream;

/** The tokens of one JSON array or of JSON lines. */
final class JsonTokenizer implements Tokenizer {
  private final JsonParser parser;

  JsonTokenizer(InputStream input) throws IOException {
    parser =
        JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_YAML_COMMENTS)
            .build()
            .createParser(input);
  }

  @Override
  public long readToken() throws IOException {
    JsonToken token = parser.nextToken();
    if (token == null) {
      return Token.END_OF_INPUT;
    }
    return switch (token) {
      case START_OBJECT -> Token.MAP_START;
      case START_ARRAY -> Token.SEQUENCE_START;
      case END_OBJECT, END_ARRAY -> Token.END;
      case FIELD_NAME, VALUE_STRING -> Token.STRING;
      case VALUE_NULL -> Token.NIL;
      case VALUE_NUMBER_INT ->
          parser.getTextLength() <= Token.MAXIMUM_INTEGER_DIGITS && parser.getLongValue() >= 0
              ? parser.getLongValue()
              : Token.OTHER;
      default -> Token.OTHER;
    };
  }

  @Override
  public String getText() throws IOException {
    return parser.getText();
  }

  @Override
  public int getLineNumber() {
    return ((ParserBase) parser).getTokenLineNr(); // Unlike a JsonLocation, it allocates nothing.
  }
}
