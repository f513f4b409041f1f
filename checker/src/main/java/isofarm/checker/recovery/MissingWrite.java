package isofarm.checker.recovery;

import isofarm.history.step.Verb;
import java.util.List;

/**
 * A write that the last read of its key lacks. The write is lost, or the read is stale.
 *
 * @param proofKeys the keys that a proof has to read, in order. The last is the written key. If the
 *     writer's outcome is unknown, a key with a visible write of that transaction precedes it
 */
public record MissingWrite(Verb verb, List<String> proofKeys, int writerNode, int readerNode) {
  public String getKey() {
    return proofKeys.get(proofKeys.size() - 1);
  }
}
