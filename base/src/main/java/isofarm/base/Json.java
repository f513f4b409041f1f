package isofarm.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.util.regex.Pattern;

/** The JSON mapping of every stored file and wire message: snake_case names and ISO 8601 times. */
public final class Json {
  /** Stored state wraps input of up to Jackson's default depth in further levels. */
  private static final int MAX_STORED_DEPTH = StreamReadConstraints.DEFAULT_MAX_DEPTH + 100;

  /** Has no limit on the length of texts or on collisions of names. */
  public static final ObjectMapper MAPPER =
      createMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxStringLength(Integer.MAX_VALUE)
                      .maxNameLength(Integer.MAX_VALUE)
                      .maxNestingDepth(MAX_STORED_DEPTH)
                      .build())
              .streamWriteConstraints(
                  StreamWriteConstraints.builder().maxNestingDepth(MAX_STORED_DEPTH).build())
              .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
              .build());

  /**
   * Reads requests and users' files. It refuses invalid UTF-8, and nesting beyond Jackson's
   * default.
   */
  public static final ObjectMapper INPUT_MAPPER =
      createMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
              .build());

  /** Matches an escaped backslash, or an escaped surrogate with its digits in a group. */
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(?:\\\\|u([dD][89a-fA-F]\\p{XDigit}{2}))");

  private Json() {}

  /**
   * Parses what {@link #MAPPER} wrote. Jackson writes an unpaired surrogate in a field name as an
   * escape sequence, but reads it only as a plain char.
   */
  public static <T> T parseStored(byte[] content, Class<T> type) throws JsonProcessingException {
    String text =
        ESCAPE
            .matcher(new String(content, UTF_8))
            .replaceAll(
                match ->
                    match.group(1) == null
                        ? "$0"
                        : Character.toString(Integer.parseInt(match.group(1), 16)));
    return MAPPER.readValue(text, type);
  }

  private static ObjectMapper createMapper(JsonFactory factory) {
    return JsonMapper.builder(factory)
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .addModule(new JavaTimeModule())
        .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
        .disable(SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS)
        .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
        // Only record components are properties; derived getX() and isX() methods are not.
        .enable(MapperFeature.REQUIRE_SETTERS_FOR_GETTERS)
        .build();
  }
}
