/**
 * Blocking requests between replicas over mutual TLS.
 *
 * <p>Each request has a pooled TCP connection and a server thread to itself, so a blob transfer
 * never queues ahead of a heartbeat.
 */
@NullMarked
package isofarm.replication.transport;

import org.jspecify.annotations.NullMarked;
