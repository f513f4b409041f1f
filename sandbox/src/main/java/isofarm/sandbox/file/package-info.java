/**
 * Emulated open file descriptions: everything on which a thread can block, except sockets. Their
 * operations never block, but return -EAGAIN and later notify the waiters.
 *
 * <p>Each emulated descriptor also has a kernel descriptor of the same kind as a
 * <i>placeholder</i>. So the kernel allocates the numbers, enforces their limit, and answers fstat
 * and most socket options. Regular files and directories are not emulated.
 */
@NullMarked
package isofarm.sandbox.file;

import org.jspecify.annotations.NullMarked;
