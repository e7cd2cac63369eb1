/** The policies that propose what a disk reads before the server does. */
package io.foreflow.agent.scheduler.readahead;
