package isofarm.standin.engine;

/** Shared locks are compatible with each other; no other pair is. */
public enum LockMode {
  SHARED,
  EXCLUSIVE
}
