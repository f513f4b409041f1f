/**
 * Non-blocking transport of SQL text. A JDBC driver opens and authenticates each connection. Its
 * calls block, which would cost a thread per session and two hand-offs per statement, so sessions
 * then take over the socket (journal/sql-channels.md).
 */
@NullMarked
package isofarm.target.sql.channel;

import org.jspecify.annotations.NullMarked;
