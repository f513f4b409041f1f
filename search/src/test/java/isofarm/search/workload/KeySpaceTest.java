package isofarm.search.workload;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.search.swarm.SeededRandom;
import org.junit.jupiter.api.Test;

class KeySpaceTest {
  @Test
  void wideScanCoversAKeyOfASpaceWithAShorterPrefix() {
    KeySpace space = new KeySpace("wxyz:", 0, new SeededRandom(1));
    for (int index = 0; index < 100; index++) {
      space.createRangePrefix();
    }

    var scan = space.createWideScan(new Key("abcd:k", "abcd:", false));

    assertThat(scan.first()).isEqualTo("abcd:");
    assertThat(scan.second()).isEqualTo("abcd;");
  }
}
