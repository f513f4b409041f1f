package isofarm.api.finding;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;
import java.util.List;

/** One decision for each offered fingerprint, in order. */
public record OfferReply(List<Decision> decisions) {

  /** What the worker does with a sighting. */
  public enum Decision {
    UPLOAD,
    /**
     * The sighting is sampled out. Its fingerprint key has a durable finding, and so has its sample
     * key.
     */
    DUPLICATE,
    /**
     * One of its keys has no durable finding, but uploads are in progress, and may fail. The next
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
