/** The cluster's certificate authority, and TLS contexts from its PEM files. */
@NullMarked
package isofarm.replication.tls;

import org.jspecify.annotations.NullMarked;
