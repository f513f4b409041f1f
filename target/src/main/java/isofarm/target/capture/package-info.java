/**
 * The implicit bundle: the stored files of a target without {@code bundle}.
 *
 * <p>{@link isofarm.target.capture.ImplicitBundle} starts the target once and records the files
 * that it opens. It stores those that belong to the build, with the code that they name, and starts
 * the copy. A file that the copy still reads from its original path is <em>pinned</em>: the stored
 * build runs only while that file is unchanged. journal/implicit-bundle.md gives the reasons.
 */
@NullMarked
package isofarm.target.capture;

import org.jspecify.annotations.NullMarked;
