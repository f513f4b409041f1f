package isofarm.target;

import isofarm.history.step.Reply;
import java.util.List;

/** An instance that takes any target-protocol request, for conformance checks. */
public interface RawCommandSupport {
  /** Sends {@code words} exactly as given on a connection that belongs to no session. */
  Reply callRawCommand(List<String> words) throws InterruptedException;
}
