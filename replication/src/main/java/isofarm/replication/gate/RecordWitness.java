package isofarm.replication.gate;

/**
 * What one start of a replica has observed of the {@link Promises} record of one peer.
 *
 * <p>Only a reply can establish a confirmation, because it is known to be newer than its request. A
 * peer's request can be arbitrarily delayed, so it can only revoke one.
 *
 * @param offeredId the record id of the peer's latest reply that had one
 * @param requestedId the record id of all the peer's requests since before that reply
 */
record RecordWitness(long offeredId, long requestedId) {
  static final RecordWitness NONE = new RecordWitness(Promises.NO_RECORD, Promises.NO_RECORD);
  private static final long SEVERAL_RECORDS = -1;

  RecordWitness startPoll() {
    return getConfirmedId() == Promises.NO_RECORD ? NONE : this;
  }

  RecordWitness recordReply(long recordId) {
    return recordId == Promises.NO_RECORD ? this : new RecordWitness(recordId, requestedId);
  }

  RecordWitness recordRequest(long recordId) {
    return new RecordWitness(offeredId, matchesRequests(recordId) ? recordId : SEVERAL_RECORDS);
  }

  /** Returns {@code offeredId}, unless a start with another record may have polled since. */
  long getConfirmedId() {
    return matchesRequests(offeredId) ? offeredId : Promises.NO_RECORD;
  }

  private boolean matchesRequests(long recordId) {
    return requestedId == Promises.NO_RECORD || requestedId == recordId;
  }
}
