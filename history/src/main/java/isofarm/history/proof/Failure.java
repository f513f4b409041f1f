package isofarm.history.proof;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** What a schedule shows to be wrong with a target. */
@JsonTypeInfo(
    use = JsonTypeInfo.Id.NAME,
    include = JsonTypeInfo.As.EXISTING_PROPERTY,
    property = "anomaly",
    visible = true,
    defaultImpl = Anomaly.class)
@JsonSubTypes({
  @JsonSubTypes.Type(value = TargetFailure.Crash.class, name = TargetFailure.Crash.NAME),
  @JsonSubTypes.Type(value = TargetFailure.Hang.class, name = TargetFailure.Hang.NAME),
  @JsonSubTypes.Type(value = TargetFailure.ErrorReply.class, name = TargetFailure.ErrorReply.NAME)
})
public sealed interface Failure permits Anomaly, TargetFailure {
  /** Returns the type's name in reports, such as {@code lost-update} or {@code crash}. */
  String anomaly();

  /** Returns a text that is equal for every reproduction of this failure. */
  String signature();

  /** Returns the cited operations; a {@link TargetFailure} cites none. */
  Proof proof();

  /** Returns whether P2 permits the label {@code confirmed}. */
  boolean isConfirmable();
}
