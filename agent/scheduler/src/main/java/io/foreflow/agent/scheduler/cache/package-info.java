/** The book of what is in the page cache: what is loaded, kept and given up. */
package io.foreflow.agent.scheduler.cache;
