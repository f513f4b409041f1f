package isofarm.sandbox.disk;

import isofarm.sandbox.linux.FileAttributes;

/** A change of the permissions or of the extended attributes of {@code inode}. */
record AttributeChange(long sequence, String description, Inode inode, FileAttributes oldAttributes)
    implements Change {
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
    return "lost " + description;
  }
}
