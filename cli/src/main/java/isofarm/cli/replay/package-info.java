/** What the commands that replay stored schedules on a local target share. */
@NullMarked
package isofarm.cli.replay;

import org.jspecify.annotations.NullMarked;
