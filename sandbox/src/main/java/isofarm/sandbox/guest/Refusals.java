package isofarm.sandbox.guest;

import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The features that the sandbox has refused although a real machine may have them. See
 * journal/bug-sandbox-absent-feature.md.
 */
public final class Refusals {
  /** The features without which a node has become ready. */
  private final Set<String> optionalFeatures = new HashSet<>();

  /** The nodes that were refused each feature; the latest feature last. */
  private final Map<String, BitSet> nodesByFeature = new LinkedHashMap<>(16, 0.75f, true);

  private final BitSet readyNodes = new BitSet();

  /** {@code feature} is a noun phrase for messages, and is equal for all refusals of one kind. */
  public void recordRefusal(GuestThread thread, String feature) {
    nodesByFeature.computeIfAbsent(feature, unused -> new BitSet()).set(thread.process.node.number);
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
    nodesByFeature.forEach(
        (feature, nodes) -> {
          if (nodes.get(nodeNumber)) {
            optionalFeatures.add(feature);
          }
        });
  }

  /** Returns every refused feature, the latest last. */
  public List<String> listFeatures() {
    return List.copyOf(nodesByFeature.keySet());
  }

  /** Returns the refused features without which no node has become ready. */
  public List<String> listUnprovenFeatures() {
    return listFeatures().stream().filter(each -> !optionalFeatures.contains(each)).toList();
  }
}
