package isofarm.replication.raft;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;

/** Reads the length-delimited protobuf messages of Ratis from a connection. */
final class RaftMessages {
  private RaftMessages() {}

  static <T> T readMessage(InputStream input, Parser<T> parser) throws IOException {
    T message = parser.parseDelimitedFrom(input);
    if (message == null) {
      throw new EOFException("the peer closed the connection");
    }
    return message;
  }
}
