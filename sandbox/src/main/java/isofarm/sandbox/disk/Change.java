package isofarm.sandbox.disk;

/** A change that is not yet wholly durable. */
sealed interface Change permits AttributeChange, ContentChange, NameChange {
  /** Returns a positive number that is larger for later changes. */
  long getSequence();

  /** Returns whether the change is an entry of the journal, and so atomic. */
  boolean isJournaled();

  /** Returns a sentence for the loss of the part that is not durable. */
  String describeLoss();
}
