package isofarm.history.run;

/**
 * How a run divides among the levels of the steered parameters. Each array holds one unsigned byte
 * for each level, in their order: that level's share, in 255ths, of the run's steps, novel patterns
 * or sightings.
 */
public record LevelShares(byte[] steps, byte[] novelty, byte[] sightings) {
  public static final LevelShares NONE = new LevelShares(new byte[0], new byte[0], new byte[0]);
}
