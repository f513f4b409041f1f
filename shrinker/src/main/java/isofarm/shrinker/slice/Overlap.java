package isofarm.shrinker.slice;

import isofarm.history.step.RaceBlock;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Schedule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A statement of a slice, and the last step that was released before its reply. */
record Overlap(int index, int endIndex) {
  /**
   * Returns those of {@code slice}, whose step identifiers are those of {@code history}. Commits
   * come first.
   */
  static List<Overlap> listOverlaps(Schedule history, Schedule slice) {
    Optional<RaceBlock> block = RaceBlock.fromSchedule(history.getSteps());
    int[] indexes =
        IntStream.range(0, slice.countSteps())
            .map(index -> history.findIndex(slice.getId(index)))
            .toArray();
    List<Overlap> overlaps = new ArrayList<>();
    for (int index = 0; index < indexes.length; index++) {
      int replyIndex = indexes[index] < 0 ? -1 : findReplyIndex(history, block, indexes[index]);
      int endIndex = index;
      while (replyIndex >= 0
          && endIndex + 1 < indexes.length
          && indexes[endIndex + 1] <= replyIndex) {
        endIndex++;
      }
      if (endIndex > index) {
        overlaps.add(new Overlap(index, endIndex));
      }
    }
    overlaps.sort(
        Comparator.comparing((Overlap each) -> !slice.getStep(each.index).hasVerb(Verb.COMMIT))
            .thenComparingInt(each -> each.index - each.endIndex));
    return overlaps;
  }

  /** Returns this overlap with each of its ends, since a reply can come long after its effects. */
  Stream<Overlap> streamPrefixes() {
    return IntStream.range(0, endIndex - index)
        .mapToObj(count -> new Overlap(index, endIndex - count));
  }

  /** In a block, only the outer statement overlaps others, and it spans the whole race. */
  private static int findReplyIndex(Schedule history, Optional<RaceBlock> block, int index) {
    return block
        .map(each -> index == each.findOuterIndex() ? each.findRaceEnd() - 1 : index)
        .orElseGet(() -> index + history.getStep(index).delay());
  }
}
