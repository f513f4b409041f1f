package isofarm.target;

import isofarm.history.step.Reply;

/** Receives the replies of a {@link Driver}. */
@FunctionalInterface
public interface ReplyConsumer {
  void acceptReply(int session, Reply reply);
}
