package isofarm.yardstick.evaluation;

import java.util.List;
import java.util.stream.IntStream;

/** The share of a list that machine {@code index} of {@code count} processes, counting from 0. */
public record Shard(int index, int count) {
  /** Parses {@code INDEX/COUNT}. */
  public static Shard parseShard(String text) {
    String[] fields = text.split("/", -1);
    var shard = new Shard(Integer.parseInt(fields[0]), Integer.parseInt(fields[fields.length - 1]));
    if (fields.length != 2 || shard.index < 0 || shard.index >= shard.count) {
      throw new IllegalArgumentException("expected I/N with 0 <= I < N, but got " + text);
    }
    return shard;
  }

  public <T> List<T> selectItems(List<T> items) {
    return IntStream.iterate(index, each -> each < items.size(), each -> each + count)
        .mapToObj(items::get)
        .toList();
  }
}
