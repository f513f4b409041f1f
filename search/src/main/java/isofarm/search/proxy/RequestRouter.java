package isofarm.search.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.base.EnumNames;
import isofarm.base.InvalidInputException;
import isofarm.config.Campaign;
import isofarm.config.IsolationLevel;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.target.TargetInfo;
import isofarm.target.resp.RespEncoder;
import java.net.ProtocolException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the requests of clients that need no scheduling, and holds the rest. Requests that the
 * protocol forbids never reach the target, so the recorded schedule is always well formed.
 */
final class RequestRouter {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestRouter.class);

  /**
   * The proxy's clients see no lock waits and cannot send batches, and removing keys would
   * invalidate the history.
   */
  private static final Set<Feature> HIDDEN_FEATURES =
      EnumSet.of(Feature.WAITS, Feature.BATCH, Feature.RESET);

  private static final Reply IDLE_ABORT =
      new Reply.Failure("ABORTED idle for statement_timeout while other statements were blocked");

  private final RespEncoder encoder = new RespEncoder();
  private final TargetInfo info;
  private final IsolationLevel isolation;
  private final Set<Feature> features = EnumSet.noneOf(Feature.class);
  private boolean hasReportedLevel;

  RequestRouter(TargetInfo info, Campaign campaign) {
    this.info = info;
    isolation = campaign.isolation();
    features.addAll(info.features());
    features.removeAll(HIDDEN_FEATURES);
    TargetInfo.removeDisabledFeatures(features, campaign.search().disabledFeatures());
  }

  /** Handles the input of {@code client} up to its next statement. */
  void routeRequests(Client client) {
    try {
      while (!client.isWaiting()) {
        List<String> words = client.socket.pollRequest();
        if (words == null) {
          holdCleanup(client);
          return;
        }
        routeRequest(client, words);
      }
    } catch (ProtocolException e) {
      sendReply(client, createError("protocol error: " + e.getMessage()));
      client.socket.closeChannel();
      holdCleanup(client);
    }
  }

  /** Holds a ROLLBACK for the idle transaction of {@code client}, whose reply is not forwarded. */
  void abortTransaction(Client client) {
    if (client.state.isPaused()) {
      // Only a disconnection cancels a paused statement.
      client.socket.closeChannel();
      holdCleanup(client);
    } else {
      client.heldRequests.add(Request.ROLLBACK);
      client.earlyReplyCount++;
      client.isAborted = true;
    }
  }

  /** A disconnection is recorded as the statements that have the same effect. */
  private static void holdCleanup(Client client) {
    if (client.socket.isDisconnected()
        && (client.state.isPaused() || client.state.isInTransaction())) {
      client.cleanupResumeCount += client.state.isPaused() ? 1 : 0;
      client.heldRequests.add(client.state.isPaused() ? Request.RESUME : Request.ROLLBACK);
    }
  }

  private void routeRequest(Client client, List<String> words) {
    String command = words.get(0).toUpperCase(Locale.ROOT);
    Verb verb =
        Arrays.stream(Verb.values())
            .filter(candidate -> candidate.name().equals(command))
            .findAny()
            .orElse(null);
    if (verb == null) {
      sendReply(client, answerControlCommand(client, command, words));
      if (command.equals("QUIT")) {
        client.socket.closeChannel();
      }
      return;
    }
    Request request;
    try {
      request = Request.parseWords(words, 0);
    } catch (InvalidInputException e) {
      sendReply(client, createError("wrong arguments for " + verb));
      return;
    }
    String problem = findProblem(client, request);
    if (problem != null) {
      sendReply(client, createError(problem));
      return;
    }
    if (client.isAborted && verb != Verb.YIELDS) {
      client.isAborted = false;
      Reply reply = verb == Verb.ROLLBACK ? Reply.OK : IDLE_ABORT;
      client.state.acceptRequest(request);
      client.state.acceptReply(reply);
      client.mustRollBack = false;
      client.restartIdleTimeout();
      sendReply(client, reply);
      return;
    }
    client.heldRequests.add(verb == Verb.YIELDS ? Request.YIELDS_ON : request);
    if (client.session == Client.UNNUMBERED
        && client.earlyReplyCount < 2
        && (verb == Verb.BEGIN || verb == Verb.YIELDS)) {
      client.earlyReplyCount++;
      client.state.acceptRequest(request);
      client.state.acceptReply(Reply.OK);
      client.restartIdleTimeout();
      sendReply(client, Reply.OK);
    }
  }

  private Reply answerControlCommand(Client client, String command, List<String> words) {
    return switch (command) {
      case "PING" -> new Reply.Status("PONG");
      case "BUILD" -> new Reply.Value(new String(info.build().getBytes(UTF_8), ISO_8859_1));
      case "FEATURES" -> new Reply.Rows(features.stream().map(EnumNames::formatName).toList());
      case "TASKS" -> new Reply.Rows(info.tasks());
      case "QUIT" -> Reply.OK;
      case "CLIENT" -> {
        if (words.size() == 3 && words.get(1).equalsIgnoreCase("SETNAME")) {
          client.name = words.get(2);
        }
        yield Reply.OK;
      }
      default -> createError("unknown command '" + words.get(0) + "'");
    };
  }

  private @Nullable String findProblem(Client client, Request request) {
    Verb verb = request.verb();
    if (client.state.isPaused() != (verb == Verb.RESUME)) {
      return verb == Verb.RESUME
          ? "no statement is paused"
          : "only RESUME is valid while a statement is paused";
    } else if (verb == Verb.RESUME || verb == Verb.ROLLBACK) {
      return null;
    } else if (verb == Verb.YIELDS) {
      return request.first().equalsIgnoreCase("ON") && features.contains(Feature.YIELD)
          ? null
          : "expected YIELDS ON on a target with the yield feature";
    } else if (client.state.isInTransaction() == (verb == Verb.BEGIN || verb == Verb.MAINTAIN)) {
      return verb + (client.state.isInTransaction() ? " inside" : " outside") + " a transaction";
    } else if (client.mustRollBack) {
      return "an earlier statement of this transaction failed; send ROLLBACK";
    }
    return verb == Verb.BEGIN && !request.first().equals(isolation.toString())
        ? describeWrongLevel(request)
        : null;
  }

  /** A weaker transaction would be checked against the campaign's model and give false alarms. */
  private String describeWrongLevel(Request begin) {
    String problem =
        "BEGIN " + begin.first() + " differs from the campaign's isolation level, " + isolation;
    if (!hasReportedLevel) {
      hasReportedLevel = true;
      LOGGER.warn("refused a client's request: {}", problem);
    }
    return problem;
  }

  /** Passes the target's {@code reply} to the statement that was released for {@code client}. */
  void forwardReply(Client client, Request request, Reply reply) {
    client.isOutstanding = false;
    if (client.earlyReplyCount > 0) {
      client.earlyReplyCount--;
      if (Reply.isYield(reply)) {
        client.earlyReplyCount++;
        client.heldRequests.addFirst(Request.RESUME);
      }
      if (!(reply instanceof Reply.Failure)
          || (request.verb() == Verb.ROLLBACK && !reply.equals(Reply.CLOSED))) {
        return;
      }
      // The statement that the client waits for fails in place of the acknowledged one.
      client.earlyReplyCount = 0;
      client.heldRequests.clear();
    }
    client.state.acceptRequest(request);
    client.state.acceptReply(reply);
    client.mustRollBack &= client.state.isInTransaction();
    client.restartIdleTimeout();
    if (client.state.isClosed()) {
      client.socket.closeChannel();
    } else if (client.state.getStatementVerb() == Verb.PUTIF
        && reply instanceof Reply.Value digits) {
      client.socket.writeReply(encoder.encodeInteger(digits.text()));
    } else {
      sendReply(client, reply);
    }
  }

  private void sendReply(Client client, Reply reply) {
    client.mustRollBack |= client.state.isInTransaction() && reply instanceof Reply.Failure;
    client.socket.writeReply(encoder.encodeReply(reply));
  }

  private static Reply createError(String reason) {
    return new Reply.Failure("ERR " + reason);
  }
}
