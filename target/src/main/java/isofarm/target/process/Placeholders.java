package isofarm.target.process;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The values of the placeholders in one command. Other text in braces stays as it is. */
final class Placeholders implements AutoCloseable {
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
    StringBuilder result = new StringBuilder();
    Matcher matcher = PLACEHOLDER.matcher(text);
    while (matcher.find()) {
      String name = matcher.group(1);
      if (!isDefined(name) && (name.equals("port") || name.startsWith("port:"))) {
        PortReservation reservation = PortReservation.reservePort();
        reservations.add(reservation);
        defineValue(name, Integer.toString(reservation.port()));
      }
      matcher.appendReplacement(
          result, Matcher.quoteReplacement(values.getOrDefault(name, matcher.group())));
    }
    return matcher.appendTail(result).toString();
  }

  @Override
  public void close() throws IOException {
    for (PortReservation reservation : reservations) {
      reservation.close();
    }
  }
}
