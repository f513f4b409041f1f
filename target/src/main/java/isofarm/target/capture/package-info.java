/**
 * The implicit bundle: the stored files of a target without {@code bundle}.
 *
 * <p>{@link isofarm.target.capture.ImplicitBundle} starts the target once and records the files
 * that it opens. It stores those that belong to the build, with the code that they name, and starts
 * the copy. A file that the copy still reads from its original path is <em>pinned</em>: the stored
 * build runs only while that file is unchanged. journal/implicit-bundle.md gives the reasons.
 *
 * <p>The implicit bundle holds those files and the files that the command names. It also holds the
 * code that the target may load later: the scripts that its files name, and the libraries beside
 * them or on a search path such as {@code CLASSPATH}. Other scripts of the project, and unopened
 * data files whose names occur in the build, count with their hash and are not uploaded.
 * Interpreters, the C runtime and files that the target writes are left out. A second start checks
 * that the copy runs.
 *
 * <p>Some files are not copied but <em>pinned</em>: an earlier build can run again only while they
 * are unchanged. {@code run} and {@code submit} name them.
 *
 * <ul>
 *   <li>A file that the build finds by an absolute path which is not in the campaign file, for
 *       example in a script or compiled into a program. If such a build is waived, install the next
 *       one in another directory.
 *   <li>A data file that is hidden or that only its owner may read, and a text file that sets a
 *       password or contains one of the campaign's secrets. That test uses patterns, so set {@code
 *       bundle} if you need to control exactly what is uploaded.
 *   <li>The largest files of a build above 256 MiB.
 * </ul>
 *
 * <p>The tested build runs in place while a worker's files are the submitted ones, and otherwise
 * from the copy. Work during which such a file changed is discarded.
 *
 * <p>Keys, certificates and password files are always read in place, and are no part of the build.
 *
 * <p>A build is not stored if it or its copy does not start on the submitting machine, or if its
 * server runs elsewhere, as in a container. Recording also needs x86-64. The campaign still runs,
 * but {@code group mute} and {@code accept} refuse it. Set {@code bundle} then.
 */
@NullMarked
package isofarm.target.capture;

import org.jspecify.annotations.NullMarked;
