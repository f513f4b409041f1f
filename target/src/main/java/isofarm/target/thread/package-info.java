/** Unprivileged control of the scheduling of threads: isofarm's own, and those of its targets. */
package isofarm.target.thread;
