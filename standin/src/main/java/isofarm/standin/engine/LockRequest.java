package isofarm.standin.engine;

/** A granted or queued request of one transaction for one lock. */
final class LockRequest {
  final Transaction owner;
  final Lock lock;
  LockMode mode;

  LockRequest(Transaction owner, Lock lock, LockMode mode) {
    this.owner = owner;
    this.lock = lock;
    this.mode = mode;
  }

  boolean conflictsWith(LockRequest other) {
    return owner != other.owner && (mode == LockMode.EXCLUSIVE || other.mode == LockMode.EXCLUSIVE);
  }
}
