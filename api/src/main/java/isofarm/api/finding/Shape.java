package isofarm.api.finding;

/**
 * The equivalence class of a sighting for flood control.
 *
 * @param key at most 1,024 characters
 * @param reduced whether the sighting was reproduced and reduced locally. More findings are kept of
 *     a shape that was not, because different bugs can share it
 * @param operationCount the size after that reduction, or 0 if it is unknown. A sighting that is
 *     smaller than every finding of its shape is kept too
 */
public record Shape(String key, boolean reduced, int operationCount) {
  public Shape(String key, boolean reduced) {
    this(key, reduced, 0);
  }
}
