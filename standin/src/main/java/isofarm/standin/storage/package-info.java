/**
 * Files and checksummed records for the engines that survive a kill. By default nothing calls
 * fsync: a killed process loses its own buffers, and never the operating system's page cache.
 */
@NullMarked
package isofarm.standin.storage;

import org.jspecify.annotations.NullMarked;
