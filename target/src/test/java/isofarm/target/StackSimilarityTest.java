package isofarm.target;

import static isofarm.target.StackSimilarity.computeSimilarity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import isofarm.history.step.SourceFrame;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StackSimilarityTest {
  private static final List<SourceFrame> STACK = parseStack("lock:0 publish:40 commit:90 serve:7");

  private static List<SourceFrame> parseStack(String text) {
    return Arrays.stream(text.split(" "))
        .map(frame -> frame.split(":"))
        .map(
            parts ->
                new SourceFrame(parts[0], "", Integer.parseInt(parts[1]), parts[0].equals("lock")))
        .toList();
  }

  @Test
  void scoreIsOneForEqualStacksAndZeroForDisjointOnes() {
    assertThat(computeSimilarity(STACK, STACK)).isCloseTo(1, within(1e-9));
    assertThat(computeSimilarity(STACK, parseStack("flush:3"))).isZero();
    assertThat(computeSimilarity(STACK, List.of())).isZero();
  }

  @Test
  void innerFunctionsCountMoreThanLinesAndCallers() {
    assertThat(
            Stream.of(
                    "lock:0 publish:42 commit:92 serve:7",
                    "lock:0 publish:80 commit:130 serve:7",
                    "lock:0 validate:40 commit:90 serve:7",
                    "lock:0 read:40 serve:7",
                    "lock:0 flush:40")
                .map(text -> computeSimilarity(STACK, parseStack(text))))
        .doesNotHaveDuplicates()
        .isSortedAccordingTo(Comparator.reverseOrder());
  }
}
