/** Generates the blocks of race runs. Does no I/O. */
package isofarm.search.race;
