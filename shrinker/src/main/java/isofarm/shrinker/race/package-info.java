/** Reduces race blocks, and measures how often they must repeat. */
package isofarm.shrinker.race;
