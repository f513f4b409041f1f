/** Serves a MongoDB replica set over the target protocol, from beside one of its members. */
@NullMarked
package isofarm.mongodb;

import org.jspecify.annotations.NullMarked;
