package isofarm.replication.raft;

import isofarm.replication.state.Outcome;
import java.util.List;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** The reply to a batch. It never leaves the leader's process, so it has no serialized content. */
record BatchOutcomes(List<Outcome> outcomes) implements Message {
  @Override
  public ByteString getContent() {
    return ByteString.EMPTY;
  }
}
