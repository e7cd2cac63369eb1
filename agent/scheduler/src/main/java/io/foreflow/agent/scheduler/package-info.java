/** What a caller sees of one host's decisions, and the wiring of the parts that make them. None has a clock or does I/O. */
package io.foreflow.agent.scheduler;
