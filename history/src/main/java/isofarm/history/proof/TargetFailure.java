package isofarm.history.proof;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Set;

/** A failure that the executor observes directly, under every model. */
@JsonIgnoreProperties(value = "anomaly", allowGetters = true)
public sealed interface TargetFailure extends Failure {
  /** The names of the failures that end a run. */
  Set<String> FATAL_NAMES = Set.of(Crash.NAME, Hang.NAME);

  /** Returns one sentence without run-specific values. */
  String cause();

  @Override
  default String signature() {
    return anomaly() + ":" + cause();
  }

  @Override
  default Proof proof() {
    return new Proof(List.of(), List.of());
  }

  @Override
  default boolean isConfirmable() {
    return false;
  }

  /** The process exited, or refuses connections. */
  record Crash(String cause) implements TargetFailure {
    public static final String NAME = "crash";

    @JsonProperty
    @Override
    public String anomaly() {
      return NAME;
    }
  }

  /** A request that waits for no lock exceeded {@code statement_timeout}. */
  record Hang(String cause) implements TargetFailure {
    public static final String NAME = "hang";

    @JsonProperty
    @Override
    public String anomaly() {
      return NAME;
    }
  }

  /** A valid statement got {@code -ERR} or a malformed reply. */
  record ErrorReply(String cause) implements TargetFailure {
    public static final String NAME = "error-reply";

    @JsonProperty
    @Override
    public String anomaly() {
      return NAME;
    }
  }
}
