package isofarm.replication.raft;

import java.io.IOException;

/** The applied state includes an entry that the leader's log lacks. */
final class DivergenceException extends IOException {
  private static final long serialVersionUID = 1;

  DivergenceException(String evidence) {
    super("its state conflicts with the leader's log: " + evidence);
  }
}
