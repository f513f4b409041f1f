package isofarm.target;

import java.io.IOException;
import java.nio.channels.ByteChannel;

/** A connection of a {@link Transport}. Reads and writes never block. */
public interface ClientChannel extends ByteChannel {
  /** Sets what {@link Transport#serveChannels} runs while this channel is ready. */
  void setHandler(Runnable handler);

  /** Sets whether room for output makes this channel ready, as input and its end always do. */
  void setWriteInterest(boolean hasOutput);

  void shutdownOutput() throws IOException;

  /** Makes {@link #close} send RST, which leaves no TIME_WAIT socket to occupy a port. */
  void disableLinger();
}
