package isofarm.history.format;

import isofarm.base.InvalidInputException;

/** The version that every stored form of this package carries. */
final class FormatVersion {
  static final int CURRENT = 1;

  private FormatVersion() {}

  static void checkVersion(String version) {
    if (!version.equals(Integer.toString(CURRENT))) {
      throw new InvalidInputException(
          "unsupported format " + version + "; this version of isofarm reads format " + CURRENT);
    }
  }
}
