package isofarm.history.proof;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import isofarm.base.EnumNames;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A failure that the executor observes directly, under every model. */
@JsonIgnoreProperties(value = "anomaly", allowGetters = true)
public sealed interface TargetFailure extends Failure {
  Set<String> NAMES = Set.of(Crash.NAME, Hang.NAME, ErrorReply.NAME);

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

  /**
   * The process exited, refuses connections, or printed the report of a sanitizer.
   *
   * @param cause that event, and then what the target's report says, if it printed one
   */
  record Crash(String cause) implements TargetFailure {
    public static final String NAME = "crash";
    public static final String SANITIZER_PREFIX = "the target printed a report of ";

    private static final String SUMMARY_PREFIX = ": ";
    private static final String CALLER_PREFIX = ", called from ";

    /** {@code event} has no colon, and {@code caller} may be empty. */
    public static Crash fromReport(String event, String summary, String caller) {
      return new Crash(
          event + SUMMARY_PREFIX + summary + (caller.isEmpty() ? "" : CALLER_PREFIX + caller));
    }

    /** Returns the message and the function of the target's report, which identify a defect. */
    public Optional<String> findSummary() {
      int start = cause.indexOf(SUMMARY_PREFIX);
      int end = cause.lastIndexOf(CALLER_PREFIX);
      return start < 0
          ? Optional.empty()
          : Optional.of(
              cause.substring(start + SUMMARY_PREFIX.length(), end > start ? end : cause.length()));
    }

    /** The process may have gone on running after such a report. */
    public boolean hasSanitizerReport() {
      return cause.startsWith(SANITIZER_PREFIX);
    }

    /**
     * Returns whether this crash can be {@code stored}, which lacks a report. Formats 1 to 4 stored
     * none. Of the sanitizers, only AddressSanitizer ends the process by default.
     */
    public boolean addsReportTo(Crash stored) {
      return stored.findSummary().isEmpty()
          && (cause.startsWith(stored.cause() + SUMMARY_PREFIX)
              || cause.startsWith(SANITIZER_PREFIX + "AddressSanitizer"));
    }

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

    public static ErrorReply forClosedConnection(Verb verb) {
      return new ErrorReply(
          "the target closed the connection at a valid " + EnumNames.formatName(verb));
    }

    /** Returns whether this failure is the closed connection or unknown commit of {@code step}. */
    public boolean isUnknownOutcomeOf(Step step) {
      return step.isRequest()
          && (step.reply().equals(Reply.CLOSED)
              ? equals(forClosedConnection(step.request().verb()))
              : step.hasVerb(Verb.COMMIT)
                  && Reply.isUnknown(step.reply())
                  && cause.contains(" with -UNKNOWN"));
    }

    @JsonProperty
    @Override
    public String anomaly() {
      return NAME;
    }
  }
}
