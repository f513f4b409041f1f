package isofarm.search.workload;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.SeededRandom;
import isofarm.shim.Feature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The baseline load in the style of Jepsen's list-append test: 1 to 4 reads or appends on 10 active
 * keys with exponential popularity, each retired after a fixed number of writes. A target without
 * APPEND gets unique register writes.
 */
public final class JepsenTransactions {
  private static final int MAXIMUM_LENGTH = 4;
  private static final int WRITES_PER_KEY = 32;
  private static final int[] KEY_WEIGHTS = {1, 2, 4, 8, 16, 32, 64, 128, 256, 512};

  private final Workload workload;
  private final int[] activeKeys = new int[KEY_WEIGHTS.length];
  private final int[] writeCounts = new int[KEY_WEIGHTS.length];
  private int keyCount = KEY_WEIGHTS.length;

  public JepsenTransactions(Workload workload) {
    this.workload = workload;
    Arrays.setAll(activeKeys, slot -> slot);
  }

  public Program createProgram() {
    SeededRandom random = workload.getRandom();
    List<Statement> statements = new ArrayList<>();
    statements.add(workload.getBegin());
    for (int count = random.drawInteger(1, MAXIMUM_LENGTH); count > 0; count--) {
      int slot = random.drawWeightedIndex(KEY_WEIGHTS);
      String key = Integer.toString(activeKeys[slot]);
      statements.add(
          new Statement(
              random.drawChance(50) ? new Request(Verb.GET, key, "") : createWrite(slot, key)));
    }
    statements.add(new Statement(Request.COMMIT));
    return new Program(statements, false);
  }

  private Request createWrite(int slot, String key) {
    if (++writeCounts[slot] == WRITES_PER_KEY) {
      writeCounts[slot] = 0;
      activeKeys[slot] = keyCount++;
    }
    String value = workload.createValue(0);
    return workload.hasFeature(Feature.APPEND)
        ? new Request(Verb.APPEND, key, value + Request.ELEMENT_TERMINATOR)
        : new Request(Verb.PUT, key, value);
  }
}
