package isofarm.history.step;

import isofarm.base.InvalidInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Which of the unsynced writes and directory operations a power loss in the sandbox drops.
 *
 * @param seed chooses which changes are dropped or torn; 0 drops each change whole
 * @param changeNumbers ascending. If not empty, all other changes survive, unless the file system
 *     orders them after a dropped one. The latest change has the number 1.
 */
public record DiskLoss(int seed, List<Integer> changeNumbers) {
  public static final DiskLoss ALL = new DiskLoss(0, List.of());

  /** The sandbox keeps no more changes unsynced. */
  public static final int MAX_CHANGE_NUMBER = 1024;

  private static final Pattern RANGE = Pattern.compile("(\\d{1,9})(?:-(\\d{1,9}))?");

  public DiskLoss {
    changeNumbers = changeNumbers.stream().sorted().distinct().toList();
  }

  /** Parses the result of {@link #formatRanges}, or throws {@link InvalidInputException}. */
  static DiskLoss parseRanges(int seed, List<String> ranges) {
    List<Integer> numbers = new ArrayList<>();
    for (String range : ranges) {
      Matcher matcher = RANGE.matcher(range);
      int first = matcher.matches() ? Integer.parseInt(matcher.group(1)) : 0;
      int last =
          first == 0 || matcher.group(2) == null ? first : Integer.parseInt(matcher.group(2));
      if (first < 1 || last < first || last > MAX_CHANGE_NUMBER || numbers.contains(first)) {
        throw new InvalidInputException(
            "lost_changes needs distinct numbers or ranges from 1 to %s, got '%s'"
                .formatted(MAX_CHANGE_NUMBER, range));
      }
      IntStream.rangeClosed(first, last).forEach(numbers::add);
    }
    return new DiskLoss(seed, numbers);
  }

  /** Returns {@code changeNumbers} in a form such as {@code [1, 4-6]}. */
  List<String> formatRanges() {
    List<String> ranges = new ArrayList<>();
    int first = 0;
    for (int index = 0; index < changeNumbers.size(); index++) {
      int number = changeNumbers.get(index);
      first = first == 0 ? number : first;
      if (index + 1 == changeNumbers.size() || changeNumbers.get(index + 1) != number + 1) {
        ranges.add(first == number ? String.valueOf(number) : first + "-" + number);
        first = 0;
      }
    }
    return ranges;
  }
}
