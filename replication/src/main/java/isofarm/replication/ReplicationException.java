package isofarm.replication;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A request that was not acknowledged. A command may nevertheless be applied later. */
public abstract sealed class ReplicationException extends IOException {
  private static final long serialVersionUID = 1;

  private ReplicationException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  /** This replica is not the leader. Retry at {@link #getLeaderId}, or at any other replica. */
  public static final class NotLeader extends ReplicationException {
    private static final long serialVersionUID = 1;
    private final @Nullable String leaderId;

    public NotLeader(@Nullable String leaderId) {
      super("not the leader; the leader is " + (leaderId == null ? "unknown" : leaderId), null);
      this.leaderId = leaderId;
    }

    public Optional<String> getLeaderId() {
      return Optional.ofNullable(leaderId);
    }
  }

  /** The replica is closed or overloaded, or no majority replied in time. Retry after a delay. */
  public static final class Unavailable extends ReplicationException {
    private static final long serialVersionUID = 1;

    public Unavailable(String message) {
      super(message, null);
    }

    public Unavailable(String message, Throwable cause) {
      super(message, cause);
    }
  }

  /** The local disk has no space for the write. */
  public static final class DiskFull extends ReplicationException {
    private static final long serialVersionUID = 1;

    public DiskFull(String message, @Nullable Throwable cause) {
      super(message, cause);
    }
  }

  /** No reachable replica has an intact copy of the blob. Stage it again. */
  public static final class BlobNotFound extends ReplicationException {
    private static final long serialVersionUID = 1;

    private final boolean isLost;

    public BlobNotFound(BlobHash hash, boolean isLost) {
      super((isLost ? "no replica" : "no reachable replica") + " has blob " + hash, null);
      this.isLost = isLost;
    }

    /** Returns whether every member replied, so that a retry cannot find the blob. */
    public boolean isLost() {
      return isLost;
    }
  }
}
