package isofarm.target.resp;

import isofarm.base.Texts;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Reply;
import isofarm.history.step.Verb;
import isofarm.target.ErrorTexts;
import isofarm.target.TargetFailureException;

/** Rejects replies that the protocol does not allow, which would be misread as observations. */
final class ReplyShapes {
  private static final int MAX_QUOTED_LENGTH = 80;

  private ReplyShapes() {}

  /** Checks the reply to a statement with {@code verb}, or to a RESUME that continues it. */
  static void checkReply(Verb verb, Reply reply) {
    if (reply instanceof Reply.Failure || Reply.isYield(reply)) {
      return;
    }
    if (verb == Verb.SCAN) {
      if (!(reply instanceof Reply.Rows rows && rows.keysAndValues().size() % 2 == 0)) {
        throw createViolation(verb.name(), "an array of even length", reply);
      }
    } else if (verb == Verb.PUTIF) {
      if (!reply.equals(Reply.MATCHED) && !reply.equals(Reply.MISMATCHED)) {
        throw createViolation(verb.name(), ":1 or :0", reply);
      }
    } else if (verb.isRead()) {
      if (!(reply instanceof Reply.Value || reply instanceof Reply.Nil)) {
        throw createViolation(verb.name(), "a bulk string or nil", reply);
      }
    } else if (verb != Verb.COMMIT
        && !reply.equals(Reply.OK)
        && !((verb == Verb.PUT || verb == Verb.DELETE) && Reply.isRowCount(reply))) {
      // Any reply to COMMIT is allowed: all but +OK and -ABORTED mean an unknown outcome.
      throw createViolation(verb.name(), "+OK", reply);
    }
  }

  static TargetFailureException createViolation(String command, String expected, Reply actual) {
    return new TargetFailureException(
        new TargetFailure.ErrorReply(
            "the target answered %s with %s; expected %s"
                .formatted(command, ErrorTexts.maskValues(describeReply(actual)), expected)));
  }

  static String describeReply(Reply reply) {
    if (reply instanceof Reply.Status status) {
      return "+" + abbreviateText(status.text());
    } else if (reply instanceof Reply.Failure failure) {
      return "-" + abbreviateText(failure.text());
    } else if (reply instanceof Reply.Rows rows) {
      return "an array of " + (rows.keysAndValues().size() % 2 == 0 ? "even" : "odd") + " length";
    }
    return reply instanceof Reply.Nil ? "nil" : "a bulk string or an integer";
  }

  private static String abbreviateText(String text) {
    return Texts.keepHead(text, MAX_QUOTED_LENGTH).replaceAll("\\p{Cc}", "?");
  }
}
