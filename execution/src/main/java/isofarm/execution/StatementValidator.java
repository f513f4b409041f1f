package isofarm.execution;

import isofarm.history.step.Request;
import isofarm.history.step.SavepointStack;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.target.SessionState;
import isofarm.target.TargetInfo;

/**
 * Decides whether the target protocol obliges a target to accept a request. A shrunk schedule or an
 * external client can send other requests, and an error is the right reply to those.
 */
record StatementValidator(TargetInfo info) {
  // The sizes that docs/target-protocol.md requires a target to accept.
  private static final int MAX_KEY_BYTES = 256;
  private static final int MAX_VALUE_BYTES = 64 << 10;

  /** Returns whether {@code request} is valid as the next request of {@code session}. */
  boolean isValid(Session session, Request request) {
    SessionState state = session.state;
    if (state.isPaused()) {
      return request.verb() == Verb.RESUME && session.isRequestValid;
    }
    if (request.verb() == Verb.BEGIN && !state.isInTransaction()) {
      session.isReadOnly = TransactionMode.fromRequest(request).isReadOnly();
      session.savepoints.removeAll();
    }
    if (session.isReadOnly && (request.verb().isWrite() || request.verb() == Verb.GETFORUPDATE)) {
      return false;
    }
    boolean isIdle = !state.isInTransaction() && !session.needsRollback;
    boolean isOpen = state.isInTransaction() && !session.needsRollback;
    return switch (request.verb()) {
      case BEGIN -> isIdle && (!session.isReadOnly || hasFeature(Feature.READ_ONLY));
      case COMMIT -> isOpen;
      case ROLLBACK -> true;
      case RESUME -> false;
      case MAINTAIN -> isIdle && info.tasks().contains(request.first());
      case YIELDS -> isIdle && hasFeature(Feature.YIELD) && request.equals(Request.YIELDS_ON);
      default -> isOpen && isValidKey(request.first()) && isValidOperation(session, request);
    };
  }

  private boolean isValidOperation(Session session, Request request) {
    String second = request.second();
    if (!info.features().containsAll(FeatureSupport.listRequiredFeatures(request))) {
      return false;
    }
    return switch (request.verb()) {
      case SCAN, DELETERANGE -> isValidKey(second) && request.first().compareTo(second) < 0;
      case SAVEPOINT -> {
        // Databases differ in whether a repeated name hides the earlier savepoint or replaces it.
        boolean isNew = !session.savepoints.containsName(request.first());
        if (isNew) {
          session.savepoints.addSavepoint(request.first(), 0);
        } else {
          session.savepoints.removeAll();
        }
        yield isNew;
      }
      case ROLLBACKTO -> session.savepoints.rollBackTo(request.first()) != SavepointStack.NOT_FOUND;
      default -> Math.max(second.length(), request.condition().length()) <= MAX_VALUE_BYTES;
    };
  }

  private boolean hasFeature(Feature feature) {
    return info.features().contains(feature);
  }

  private static boolean isValidKey(String key) {
    return !key.isEmpty() && key.length() <= MAX_KEY_BYTES;
  }
}
