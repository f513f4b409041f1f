package isofarm.target;

import isofarm.history.step.Reply;

/** Receives the replies of an {@link Instance}. */
@FunctionalInterface
public interface ReplyConsumer {
  void acceptReply(int session, Reply reply);
}
