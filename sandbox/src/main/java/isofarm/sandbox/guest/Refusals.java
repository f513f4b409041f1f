package isofarm.sandbox.guest;

import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The features that the sandbox has refused although a real machine may have them, and the evidence
 * that the target works without them. See journal/bug-sandbox-absent-feature.md.
 */
public final class Refusals {
  /** A commit that was in progress at the refusal shows nothing, so one is not enough. */
  private static final int SURVIVAL_COMMIT_COUNT = 3;

  /** The first refusal of a feature. */
  private static final class Refusal {
    final int nodeNumber;
    int laterCommitCount;

    Refusal(int nodeNumber) {
      this.nodeNumber = nodeNumber;
    }
  }

  /** The features without which a node has become ready. */
  private final Set<String> optionalFeatures = new HashSet<>();

  private final Map<String, Refusal> refusalsByFeature = new LinkedHashMap<>();
  private final BitSet readyNodes = new BitSet();

  /** {@code feature} is a noun phrase for messages, and is equal for all refusals of one kind. */
  public void recordRefusal(GuestThread thread, String feature) {
    if (!optionalFeatures.contains(feature)) {
      refusalsByFeature.putIfAbsent(feature, new Refusal(thread.process.node.number));
    }
  }

  /**
   * Records a refusal and returns true, unless the node has been ready without having missed {@code
   * feature}. The caller then provides the host's, even if that is not reproducible.
   */
  public boolean refuseIfOptional(GuestThread thread, String feature) {
    if (readyNodes.get(thread.process.node.number) && !optionalFeatures.contains(feature)) {
      return false;
    }
    recordRefusal(thread, feature);
    return true;
  }

  /** Called when a node accepts clients for the first time after a start or restart. */
  public void recordReadiness(int nodeNumber) {
    readyNodes.set(nodeNumber);
    refusalsByFeature.forEach(
        (feature, refusal) -> {
          if (refusal.nodeNumber == nodeNumber) {
            optionalFeatures.add(feature);
          }
        });
    refusalsByFeature.keySet().removeAll(optionalFeatures);
  }

  public void recordCommit() {
    refusalsByFeature.values().forEach(refusal -> refusal.laterCommitCount++);
  }

  /**
   * Returns the refused features that may have caused a failure. A crash follows its cause closely,
   * but a hang or an error may come long after a background task has given up.
   */
  public List<String> listPossibleCauses(boolean isCrash) {
    return refusalsByFeature.entrySet().stream()
        .filter(entry -> !isCrash || entry.getValue().laterCommitCount < SURVIVAL_COMMIT_COUNT)
        .map(Map.Entry::getKey)
        .toList();
  }
}
