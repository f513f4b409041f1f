package isofarm.standin.replicated;

/** How the nodes choose the leader of each shard. */
public enum Election {
  /** Node {@code shard + 1} leads whenever it can, so the same faults elect the same leaders. */
  FIXED,
  /** One randomly elected node leads all shards. */
  SINGLE,
  /** Each shard elects its own leader at random. */
  SHARDED
}
