package isofarm.history.proof;

import isofarm.base.EnumNames;
import java.util.List;
import java.util.StringJoiner;

/** Forms the signature of a cycle, such as {@code read-skew:wr,rw}. */
public final class Signatures {
  private Signatures() {}

  /** Returns {@code anomaly} and the least rotation of {@code types}. */
  public static String formatSignature(String anomaly, List<EdgeType> types) {
    int start = findCanonicalRotation(types);
    StringJoiner signature = new StringJoiner(",", anomaly + ":", "");
    for (int offset = 0; offset < types.size(); offset++) {
      signature.add(EnumNames.formatName(types.get((start + offset) % types.size())));
    }
    return signature.toString();
  }

  /** Returns the index at which the lexicographically least rotation starts, in linear time. */
  public static int findCanonicalRotation(List<EdgeType> types) {
    int size = types.size();
    int best = 0;
    int rival = 1;
    int matched = 0;
    while (rival < size && matched < size) {
      int order = types.get((best + matched) % size).compareTo(types.get((rival + matched) % size));
      if (order == 0) {
        matched++;
        continue;
      }
      if (order < 0) {
        rival += matched + 1;
      } else {
        best = Math.max(best + matched + 1, rival);
        rival = best + 1;
      }
      matched = 0;
    }
    return best;
  }
}
