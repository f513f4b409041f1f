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
}
