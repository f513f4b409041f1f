package isofarm.sandbox.disk;

/** A change of the permissions of {@code inode}, which had {@code oldMode} before. */
record ModeChange(long sequence, String name, Inode inode, int oldMode) implements Change {
  @Override
  public long getSequence() {
    return sequence;
  }

  @Override
  public boolean isJournaled() {
    return true;
  }

  @Override
  public String describeLoss() {
    return "lost the change of the permissions of " + name;
  }
}
