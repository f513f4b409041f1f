package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.Limit;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RepetitionKeysTest {
  @Test
  void shortenedKeysKeepTheirOrderAndTheirSpecialBytes() {
    List<Step> steps =
        Stream.of("a:\0", "b:-./_;=,+key\u00ff", "cccccccccccccc")
            .map(key -> new Step(1, new Request(Verb.PUT, key, "1"), Reply.OK, 0))
            .toList();
    RepetitionKeys keys = RepetitionKeys.forSteps(steps, 40_000, Map.of(Limit.KEY_BYTES, 14L));

    List<String> renamed =
        steps.stream().map(step -> ((Request) keys.renameKeys(step.action())).first()).toList();

    assertThat(renamed).isSorted().doesNotHaveDuplicates().allMatch(key -> key.length() <= 14);
    assertThat(renamed.get(0)).contains("\0");
    assertThat(renamed.get(1)).contains("\u00ff", ":");
  }

  private static String renameKey(String key, int number, long keyBytes) {
    Request request = new Request(Verb.PUT, key, "1");
    RepetitionKeys keys =
        RepetitionKeys.forSteps(
            List.of(new Step(1, request, Reply.OK, 0)), number, Map.of(Limit.KEY_BYTES, keyBytes));
    return ((Request) keys.renameKeys(request)).first();
  }

  @Test
  void shortenedKeyKeepsWholeUtf8Characters() {
    assertThat(renameKey("ab:\u00c3\u00a9cd0", 81, 14)).isEqualTo("_r29_1\u00c3\u00a9");
    assertThat(renameKey("a\u00c3\u00a9\u00c3\u00a8cde0", 81, 14)).isEqualTo("_r29_1\u00c3\u00a9");
  }

  @Test
  void shortenedKeyWithALongPrefixIsNoLongerThanTheOriginal() {
    String key = "a:-./_;=,+!#";

    assertThat(renameKey(key, 2_000_000, 17)).hasSameSizeAs(key);
  }
}
