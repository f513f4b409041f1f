package isofarm.api.finding;

/**
 * The equivalence class of a sighting for flood control.
 *
 * @param key at most 1,024 characters
 * @param reduced whether the sighting was reproduced and reduced locally. More findings are kept of
 *     a shape that was not, because different bugs can share it
 */
public record Shape(String key, boolean reduced) {}
