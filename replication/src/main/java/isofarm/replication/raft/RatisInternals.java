package isofarm.replication.raft;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.apache.ratis.util.AwaitToRun;

/** Works around defects of Ratis 3.3 through its private members. */
final class RatisInternals {
  private RatisInternals() {}

  @SuppressWarnings("unchecked") // The field is declared with this type.
  static void replaceVoteFile(RaftStorage storage, RaftStorageMetadataFile file) {
    ((AtomicReference<RaftStorageMetadataFile>) readField(readField(storage, "metaFile"), "ref"))
        .set(file);
  }

  /** Closing the log joins this thread while it holds a lock that the thread needs (RATIS-2719). */
  static void stopCacheEviction(RaftLog log) {
    ((AwaitToRun) readField(log, "cacheEviction")).close();
  }

  /** Ratis ignores the higher term of a peer that it is adding, which then rejects every entry. */
  static void adoptTerm(LeaderState leader, long term) {
    try {
      Method method =
          leader
              .getClass()
              .getDeclaredMethod(
                  "submitStepDownEvent", long.class, LeaderState.StepDownReason.class);
      method.setAccessible(true);
      method.invoke(leader, term, LeaderState.StepDownReason.HIGHER_TERM);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot make the leader adopt term " + term, e);
    }
  }

  private static Object readField(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read field " + name + " of " + owner.getClass(), e);
    }
  }
}
