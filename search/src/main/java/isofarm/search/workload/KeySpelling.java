package isofarm.search.workload;

import isofarm.search.swarm.SeededRandom;
import java.util.List;

/**
 * How the keys of a group differ from each other. Each spelling is a way in which a comparison, a
 * hash or a partitioning function can confuse or separate two keys. Keys are valid UTF-8. A
 * spelling that a collation can affect needs a pair in {@code KeyComparisonCheck}.
 */
enum KeySpelling {
  /** Adjacent keys with unrelated hashes. */
  SHORT,
  /** Keys spread over the key space, each in its own range. */
  SCATTERED,
  /** Long keys that differ only near the start. */
  COMMON_SUFFIX,
  /** Keys that differ only in letter case. */
  CASE_VARIANTS,
  /** Keys that are prefixes of each other. */
  NESTED,
  /** Keys with bytes above 0x7f, which a signed comparison misorders. */
  HIGH_BYTES,
  /** Keys with equal hashes: under h * 31 + c, or under any function that ignores byte order. */
  COLLIDING;

  /** The two UTF-8 bytes of U+00E9. */
  static final String HIGH_BYTE_CHARACTER = "\u00c3\u00a9";

  private static final int[] AFFIX_LENGTHS = {12, 36, 68, 132, 232};
  private static final List<List<String>> COLLIDING_PAIRS =
      List.of(List.of("Aa", "BB"), List.of("ab", "ba"));
  private static final String NESTING_CHARACTERS = "a0 \0";

  /**
   * Returns the part of a key after its range prefix; distinct for each {@code slot}.
   *
   * @param variant a non-negative number that is constant within a group
   */
  String spellSuffix(int slot, int variant, SeededRandom random) {
    return switch (this) {
      case SHORT, SCATTERED -> spellRandomly(slot, random);
      case COMMON_SUFFIX -> spellRandomly(slot, random) + "-" + spellAffix(variant);
      case CASE_VARIANTS -> slot / 4 + (slot % 2 == 0 ? "k" : "K") + (slot % 4 < 2 ? "y" : "Y");
      case NESTED -> slot / 4 + "n" + spellNesting(variant).repeat(slot % 4);
      case HIGH_BYTES -> (slot % 2 == 0 ? HIGH_BYTE_CHARACTER : "") + spellRandomly(slot, random);
      case COLLIDING ->
          slot / 4 + spellCollision(slot % 2, variant) + spellCollision(slot / 2 % 2, variant);
    };
  }

  private static String spellRandomly(int slot, SeededRandom random) {
    return "" + (char) ('a' + random.drawIndex(26)) + (char) ('a' + random.drawIndex(26)) + slot;
  }

  private static String spellCollision(int bit, int variant) {
    return COLLIDING_PAIRS.get(variant % COLLIDING_PAIRS.size()).get(bit);
  }

  private static String spellAffix(int variant) {
    return "x".repeat(AFFIX_LENGTHS[variant % AFFIX_LENGTHS.length]);
  }

  private static String spellNesting(int variant) {
    return String.valueOf(NESTING_CHARACTERS.charAt(variant % NESTING_CHARACTERS.length()));
  }
}
