package isofarm.yardstick.catalog;

import java.util.Base64;
import java.util.BitSet;

/**
 * A mutant that passed the screening: one line of mutants.tsv.
 *
 * @param hasErrorReplies whether one of its failures is an error reply
 * @param failingSeeds the seeds of the random schedules that it fails
 */
public record ScreenedMutant(String name, boolean hasErrorReplies, BitSet failingSeeds) {
  private static final String ERROR_KIND = "error-reply";

  public static ScreenedMutant parseLine(String line) {
    String[] fields = line.split("\t", -1);
    return new ScreenedMutant(
        fields[0],
        fields[1].equals(ERROR_KIND),
        BitSet.valueOf(Base64.getDecoder().decode(fields[3])));
  }

  /** Returns the name, the kind of failure, the count of failing seeds, and their bit set. */
  public String formatLine() {
    return String.join(
        "\t",
        name,
        hasErrorReplies ? ERROR_KIND : "anomaly",
        Integer.toString(failingSeeds.cardinality()),
        Base64.getEncoder().encodeToString(failingSeeds.toByteArray()));
  }
}
