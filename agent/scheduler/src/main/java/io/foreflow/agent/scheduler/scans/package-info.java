/** Reads tables in long runs, within a share of the page cache. */
package io.foreflow.agent.scheduler.scans;
