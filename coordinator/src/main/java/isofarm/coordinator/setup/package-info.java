/** A cluster's configuration directory: its members, certificates and tokens. */
@NullMarked
package isofarm.coordinator.setup;

import org.jspecify.annotations.NullMarked;
