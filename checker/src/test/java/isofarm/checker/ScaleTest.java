package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;

/** Shapes on which a recursive search overflows its stack, or a quadratic step takes hours. */
@Timeout(value = 300, threadMode = ThreadMode.SEPARATE_THREAD)
class ScaleTest {
  private static final int TRANSACTION_COUNT =
      Integer.getInteger("isofarm.scale.transactions", 100_000);
  private static final ConsistencyModel MODEL = ConsistencyModel.STRICT_SERIALIZABLE;
  private static final int HOT_KEY = 0;
  private static final int OTHER_KEY = 1;

  private final History history = new History();
  private int operationCount;

  @Test
  void acceptsAChainOnOneRegister() {
    addRegisterChain();

    assertThat(checkAndVerify()).isEmpty();
  }

  @Test
  void provesACycleThroughEveryTransaction() {
    addValue(Verb.PUT, OTHER_KEY, 1);
    addRegisterChain();
    addValue(Verb.GET, HOT_KEY, TRANSACTION_COUNT);
    addValue(Verb.GET, OTHER_KEY, 0);
    commitTransaction();

    assertThat(checkAndVerify()).anyMatch(a -> a.proof().cycle().size() > TRANSACTION_COUNT);
  }

  @Test
  void provesLostUpdatesWhenEveryTransactionReadsTheInitialState() {
    for (int value = 1; value <= TRANSACTION_COUNT; value++) {
      addValue(Verb.GET, HOT_KEY, 0);
      addValue(Verb.PUT, HOT_KEY, value);
      commitTransaction();
    }

    assertThat(checkAndVerify()).anyMatch(anomaly -> anomaly.anomaly().equals("lost-update"));
  }

  @Test
  void shortensACycleAlongInterleavedLists() {
    int[] lists = {History.NONE, History.NONE, History.NONE, History.NONE, History.NONE};
    SplittableRandom random = new SplittableRandom(1);
    addValue(Verb.PUT, lists.length, 1);
    for (int value = 1; value <= TRANSACTION_COUNT; value++) {
      int first = random.nextInt(lists.length);
      for (int key : new int[] {first, (first + 1 + random.nextInt(4)) % lists.length}) {
        addValue(Verb.APPEND, key, value);
        lists[key] = history.getLists().extendList(internKey(key), lists[key], value);
      }
      commitTransaction();
    }
    for (int key = 0; key < lists.length; key++) {
      history.addListRead(operationCount++, Verb.GET, internKey(key), lists[key]);
    }
    addValue(Verb.GET, lists.length, 0);
    commitTransaction();

    assertThat(checkAndVerify())
        .isNotEmpty()
        .allMatch(anomaly -> anomaly.proof().cycle().size() <= 2 * lists.length);
  }

  @Test
  void findsOneCircularFlowInAGiantComponentOfWriteSkews() {
    for (int key = 0; key < TRANSACTION_COUNT; key++) {
      addValue(Verb.GET, (key + 1) % TRANSACTION_COUNT, key == 500 ? 1 : 0);
      addValue(Verb.GET, Math.floorMod(key - 1, TRANSACTION_COUNT), key == 501 ? 1 : 0);
      addValue(Verb.PUT, key, 1);
      commitTransaction();
    }

    assertThat(checkAndVerify()).extracting(Anomaly::adyaClass).contains("G2-item", "G1c");
  }

  @Test
  void provesAStaleReadOfADistantBlindWrite() {
    for (int value = 1; value <= TRANSACTION_COUNT; value++) {
      addValue(Verb.PUT, HOT_KEY, value);
      commitTransaction();
    }
    addValue(Verb.GET, HOT_KEY, 1);
    commitTransaction();

    assertThat(checkAndVerify())
        .singleElement()
        .matches(anomaly -> anomaly.proof().listTransactions().size() == 3);
  }

  @Test
  void provesAFracturedReadOfDistantBlindWrites() {
    for (int value = 1; value <= TRANSACTION_COUNT; value++) {
      addValue(Verb.PUT, OTHER_KEY + value, 1);
      if (value == 1 || value == TRANSACTION_COUNT / 2) {
        addValue(Verb.PUT, HOT_KEY, value);
        addValue(Verb.PUT, OTHER_KEY, value);
      }
      commitTransaction();
    }
    addValue(Verb.GET, HOT_KEY, 1);
    addValue(Verb.GET, OTHER_KEY, TRANSACTION_COUNT / 2);
    commitTransaction();

    assertThat(checkAndVerify()).extracting(Anomaly::signature).containsExactly("read-skew:wr,rw");
  }

  @Test
  void acceptsALongListWithARetriedAppend() {
    addValue(Verb.APPEND, HOT_KEY, 1);
    history.addTransaction(0, 0, 0, 1, Outcome.UNKNOWN, 1);
    int list = History.NONE;
    for (int value = 1; value <= TRANSACTION_COUNT; value++) {
      addValue(Verb.APPEND, HOT_KEY, value);
      list = history.getLists().extendList(internKey(HOT_KEY), list, value);
      commitTransaction();
    }
    history.addListRead(operationCount++, Verb.GET, internKey(HOT_KEY), list);
    commitTransaction();
    history.finishAdding();

    assertThat(Checker.checkHistory(history, ConsistencyModel.READ_COMMITTED, 1).isConclusive())
        .isTrue();
  }

  @Test
  void acceptsOpenEndedScansAndACounterAfterAFault() {
    StringBuilder text = new StringBuilder("1:w:a:0 1:u 0:kill:1 0:start:1");
    for (int value = 0; value < TRANSACTION_COUNT; value++) {
      String key = "k" + (10_000_000 + value);
      text.append(" 2:r:a:%d 2:w:a:%d 2:s:%s:l 2:w:%s:1 2:c".formatted(value, value + 1, key, key));
    }

    assertThat(Checker.checkSteps(Notation.parseSteps(text.toString()), MODEL).anomalies())
        .isEmpty();
  }

  private void addRegisterChain() {
    for (int value = 1; value <= TRANSACTION_COUNT; value++) {
      addValue(Verb.GET, HOT_KEY, value - 1);
      addValue(Verb.PUT, HOT_KEY, value);
      commitTransaction();
    }
  }

  private int internKey(int key) {
    return history.getSymbols().internKey(key);
  }

  /** The value 0 is nil. */
  private void addValue(Verb verb, int key, int value) {
    if (value == 0) {
      history.addNilAccess(operationCount++, verb, internKey(key));
    } else {
      history.addValueAccess(operationCount++, verb, internKey(key), value);
    }
  }

  private void commitTransaction() {
    int id = history.getTransactionCount();
    history.addTransaction(id, id % 32, 2 * id, 2 * id + 1, Outcome.COMMITTED, operationCount);
    operationCount = 0;
  }

  private List<Anomaly> checkAndVerify() {
    history.finishAdding();
    List<Anomaly> anomalies = Checker.checkHistory(history, MODEL, 3).anomalies();
    ProofVerifier verifier = ProofVerifier.forHistory(history);
    anomalies.forEach(anomaly -> assertThat(verifier.verifyProof(MODEL, anomaly)).isEmpty());
    return anomalies;
  }
}
