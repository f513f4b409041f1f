package isofarm.replication.raft;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.jspecify.annotations.Nullable;

/**
 * A follower's response to an append.
 *
 * @param counted whether the follower's gate lets the leader count it toward a quorum
 * @param reply the reply of Ratis, or null if the follower's disk write is still in progress
 */
record AppendResponse(boolean counted, @Nullable AppendEntriesReplyProto reply) {
  static AppendResponse readResponse(DataInputStream input) throws IOException {
    boolean counted = input.readBoolean();
    return new AppendResponse(
        counted,
        input.readBoolean()
            ? RaftMessages.readMessage(input, AppendEntriesReplyProto.parser())
            : null);
  }

  void writeResponse(DataOutputStream output) throws IOException {
    output.writeBoolean(counted);
    output.writeBoolean(reply != null);
    if (reply != null) {
      reply.writeDelimitedTo(output);
    }
  }
}
