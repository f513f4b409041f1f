package isofarm.api.finding;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;
import isofarm.history.run.KnownGroup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One decision for each offered fingerprint, in order.
 *
 * @param noveltyThreshold a sighting of a key that was sampled out need not be offered unless its
 *     novelty is higher; 0 while the campaign's storage budget is ample
 * @param knownGroups null if {@code knownGroupsVersion} equals that of the offer
 */
public record OfferReply(
    List<Decision> decisions,
    double noveltyThreshold,
    long knownGroupsVersion,
    @Nullable List<KnownGroup> knownGroups) {

  /** What the worker does with a sighting. */
  public enum Decision {
    UPLOAD,
    /** The sighting is sampled out. A finding with its fingerprint key is durable. */
    DUPLICATE,
    /**
     * No finding with this key is durable, but uploads are in progress, and may fail. The next
     * offer repeats it.
     */
    ASK_AGAIN;

    @JsonValue
    @Override
    public String toString() {
      return EnumNames.formatName(this);
    }
  }
}
