package isofarm.sandbox.database;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The processes and the clock of one database instance, in a sandbox or on the host. */
interface Deployment {
  /** A connection whose bytes are the characters of strings. */
  interface Channel {
    void sendText(String text) throws IOException;

    /** Returns what has arrived, and throws at the end of stream or after {@code timeout}. */
    String receiveText(long timeout) throws IOException, InterruptedException;

    void close() throws IOException;
  }

  int allocatePort() throws IOException;

  /** Returns the path, as the nodes see it, of a new copy of {@code template}. */
  Path createDirectory(String name, Path template) throws IOException;

  void startNode(int number, List<String> command) throws IOException;

  void killNode(int number) throws InterruptedException;

  Channel openChannel(int port) throws IOException;

  long getNanos();

  void sleepFor(long nanos) throws InterruptedException;
}
