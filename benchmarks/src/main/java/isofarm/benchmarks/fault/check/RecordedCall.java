package isofarm.benchmarks.fault.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * One request with all of its attempts. It took effect, if at all, after {@code sentMicros}, and
 * before {@code repliedMicros} if it has a reply.
 *
 * @param process the sender: a log file and the number of the process that wrote to it
 * @param route the method and the path, with {@code ID} in place of {@code id}
 * @param reply missing unless an attempt succeeded
 * @param errorCode the code of the last failed attempt, or empty
 */
record RecordedCall(
    String process,
    String route,
    String id,
    JsonNode request,
    long sentMicros,
    JsonNode reply,
    long repliedMicros,
    String errorCode) {
  static final long NEVER = Long.MAX_VALUE / 2;

  static final String HEARTBEAT = "POST /v1/heartbeats";
  static final String EXCHANGE = "POST /v1/exchanges";
  static final String LEASE = "POST /v1/leases";
  static final String RESULT = "POST /v1/results";
  static final String OFFLINE_RESULT = "POST /v1/campaigns/ID/offline-results";
  static final String OFFER = "POST /v1/campaigns/ID/offers";
  static final String UPLOAD = "POST /v1/campaigns/ID/findings";
  static final String CHECKPOINT = "POST /v1/findings/ID/checkpoints";
  static final String SUBMIT = "POST /v1/campaigns";
  static final String GET_DEFINITION = "GET /v1/campaigns/ID/definition";
  static final String DEREGISTER = "DELETE /v1/workers/ID";
  static final String GET_HISTORY = "GET /v1/findings/ID/history";
  static final String GET_BEST = "GET /v1/findings/ID/best";
  static final String GET_FINDINGS = "GET /v1/campaigns/ID/findings";
  static final String GET_SEEDS = "GET /v1/campaigns/ID/seeds";
  static final String GET_REPORT = "GET /v1/campaigns/ID/report";

  private static final Pattern ID =
      Pattern.compile("(?<=/(?:campaigns|findings|cases|workers)/)[^/]+");

  static RecordedCall fromRequest(String process, JsonNode line) {
    String path = line.path("route").asText();
    String id = ID.matcher(path).results().map(MatchResult::group).findFirst().orElse("");
    return new RecordedCall(
        process,
        ID.matcher(path).replaceFirst("ID"),
        id,
        line.path("body"),
        line.path("time_micros").asLong(),
        MissingNode.getInstance(),
        NEVER,
        "");
  }

  RecordedCall withReply(JsonNode line) {
    return new RecordedCall(
        process,
        route,
        id,
        request,
        sentMicros,
        line.path("body"),
        line.path("time_micros").asLong(),
        errorCode);
  }

  RecordedCall withError(JsonNode line) {
    return new RecordedCall(
        process,
        route,
        id,
        request,
        sentMicros,
        reply,
        repliedMicros,
        line.at("/body/code").asText());
  }

  /**
   * Returns the calls that are equivalent to this exchange: a {@link #RESULT} for each report and a
   * {@link #LEASE} for each slot, with the exchange's times and errors.
   */
  List<RecordedCall> splitExchange() {
    List<RecordedCall> calls = new ArrayList<>();
    for (int index = 0; index < request.path("reports").size(); index++) {
      calls.add(
          withBodies(
              RESULT, request.path("reports").get(index), reply.path("statuses").path(index)));
    }
    for (JsonNode slot : request.path("slots")) {
      ObjectNode lease = slot.deepCopy();
      JsonNode grant =
          reply
              .path("grants")
              .valueStream()
              .filter(each -> each.path("request_id").equals(slot.path("request_id")))
              .findFirst()
              .orElse(MissingNode.getInstance());
      calls.add(withBodies(LEASE, lease.set("worker", request.path("worker")), grant));
    }
    return calls;
  }

  /**
   * Returns whether an exchange's reply answers each report, and grants each request at most once.
   */
  boolean hasMatchingReply() {
    long grantCount = splitExchange().stream().filter(call -> call.reply.has("task")).count();
    return reply.path("statuses").size() == request.path("reports").size()
        && reply.path("grants").size() == grantCount;
  }

  private RecordedCall withBodies(String newRoute, JsonNode newRequest, JsonNode newReply) {
    return new RecordedCall(
        process, newRoute, id, newRequest, sentMicros, newReply, repliedMicros, errorCode);
  }

  boolean hasReply() {
    return repliedMicros != NEVER;
  }

  /** Returns whether an attempt may have taken effect without the sender learning of it. */
  boolean hasLostAttempt() {
    return !hasReply() || !errorCode.isEmpty();
  }

  @Override
  public String toString() {
    return route.replace("/ID", "/" + id) + " from " + process + " at " + sentMicros;
  }
}
