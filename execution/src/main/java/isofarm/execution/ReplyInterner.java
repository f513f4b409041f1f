package isofarm.execution;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes replies share their strings with the recent requests and replies that they repeat. Most of
 * a history's text is such repetition. The cache is direct-mapped: a collision only costs a copy.
 */
final class ReplyInterner {
  private static final int CACHE_SIZE = 1 << 13;
  private static final Reply NO_ROWS = new Reply.Rows(List.of());

  private final @Nullable String[] texts = new String[CACHE_SIZE];
  private final @Nullable Reply[] replies = new Reply[CACHE_SIZE];

  void rememberRequest(Request request) {
    if (request.verb().isWrite()) {
      texts[computeSlot(request.first())] = request.first();
      texts[computeSlot(request.second())] = request.second();
    }
  }

  /** Returns a reply that equals {@code reply}. */
  Reply internReply(Reply reply) {
    if (reply instanceof Reply.Rows rows) {
      String[] elements = rows.keysAndValues().toArray(new String[0]);
      for (int index = 0; index < elements.length; index++) {
        elements[index] = internText(elements[index]);
      }
      return elements.length == 0 ? NO_ROWS : new Reply.Rows(List.of(elements));
    }
    int slot = computeSlot(reply);
    Reply cached = replies[slot];
    if (cached == null || !cached.equals(reply)) {
      cached =
          reply instanceof Reply.Value value ? new Reply.Value(internText(value.text())) : reply;
      replies[slot] = cached;
    }
    return cached;
  }

  private String internText(String text) {
    int slot = computeSlot(text);
    String cached = texts[slot];
    if (cached == null || !cached.equals(text)) {
      cached = text;
      texts[slot] = text;
    }
    return cached;
  }

  private static int computeSlot(Object value) {
    return HashCommon.mix(value.hashCode()) & (CACHE_SIZE - 1);
  }
}
