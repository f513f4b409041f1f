/**
 * Isolates an instance from the host. {@link isofarm.sandbox.namespace.InitProcess} is PID 1 of
 * private user, PID, mount, IPC, UTS and network namespaces, and the parent of every node. It never
 * runs code of its own: the tracer injects each call, so the module needs no native program.
 *
 * <p>The kernel kills every tracee when the tracer thread ends, for whatever reason. The mounts,
 * files and System V objects of the instance end with its last process.
 */
@NullMarked
package isofarm.sandbox.namespace;

import org.jspecify.annotations.NullMarked;
