package isofarm.target.process;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The values of the placeholders in one command. Other text in braces stays as it is. */
public final class Placeholders implements AutoCloseable {
  /** <code>${node}</code> is a common shell variable. */
  private static final Pattern PLACEHOLDER =
      Pattern.compile("\\{(\\w+(?::[\\w.-]+){0,2})}(?<!\\$\\{node})");

  private final Map<String, String> values = new HashMap<>();
  private final List<PortReservation> reservations = new ArrayList<>();

  /** Returns the names between the braces of {@code texts}, without duplicates. */
  static List<String> listNames(Stream<String> texts) {
    return texts
        .flatMap(text -> PLACEHOLDER.matcher(text).results())
        .map(match -> match.group(1))
        .distinct()
        .toList();
  }

  /** Replaces each placeholder of {@code text} for whose name {@code values} has a value. */
  public static String substituteValues(String text, Function<String, @Nullable String> values) {
    return PLACEHOLDER
        .matcher(text)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    requireNonNullElse(values.apply(match.group(1)), match.group())));
  }

  void defineValue(String name, String value) {
    values.put(name, value);
  }

  List<PortReservation> getReservations() {
    return reservations;
  }

  boolean isDefined(String name) {
    return values.containsKey(name);
  }

  /** Replaces the placeholders in {@code text}, reserving a port for each new port name. */
  String substituteValues(String text) throws IOException {
    for (String name : listNames(Stream.of(text))) {
      if (!isDefined(name) && (name.equals("port") || name.startsWith("port:"))) {
        PortReservation reservation = PortReservation.reservePort();
        reservations.add(reservation);
        defineValue(name, Integer.toString(reservation.port()));
      }
    }
    return substituteValues(text, values::get);
  }

  @Override
  public void close() throws IOException {
    for (PortReservation reservation : reservations) {
      reservation.close();
    }
  }
}
